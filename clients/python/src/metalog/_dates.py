"""An append's date: a trim point that the log had reached before its call began.

With a later one, the repeat of a record that is trimmed during the call would land again. With too early a
one, a new call is refused.
"""

import math
import time
from struct import Struct
from typing import Any

from .request import Request

# An append first asks for a date, unless an answer has brought the trim point within this many seconds. An
# engine waits longer before it acknowledges a trim, so a call that begins afterwards is dated by that trim.
_LIFETIME = 0.1
# An engine acknowledges a trim at least this long after the others have heard of it. That makes up for ages
# which were as long on their way.
_ALLOWED_DELAY = 0.4
_AGED_TRIM = Struct("<QQ")  # Its point, and at least how many microseconds old it is.
_TRIMS_AT = 13


class Dates:
    """All of a client's threads share one. A race between them only makes a date too early."""

    def __init__(self) -> None:
        self.trimmed_before = 1
        self.fresh_until = -math.inf
        self._trims: list[tuple[int, float]] = []  # Newest first, and by when each had come.

    def begin(self) -> tuple[int, float]:
        """Must come before a call waits for anything."""
        return self.trimmed_before, time.monotonic()

    def date_of(self, request: Request[Any], slack: float = 0) -> int:
        known, began = request.began or (1, -math.inf)
        if known >= (newest := self.trimmed_before):
            return newest
        return max(known, next((point for point, came_by in self._trims if came_by <= began + slack), 0))

    def date_at_best(self, request: Request[Any], asked_at: float) -> int:
        """No later trim was acknowledged before the call, if the ages left after this time."""
        return self.date_of(request, time.monotonic() - asked_at - _ALLOWED_DELAY)

    def renew(self, trimmed_before: int, now: float) -> None:
        """From an answer that needed the quorum. After a restore it may be lower than the last."""
        self.trimmed_before = trimmed_before
        self.fresh_until = now + _LIFETIME

    def hear(self, message: bytes) -> int:
        """Takes an engine's list of trim points, and returns the newest."""
        now = time.monotonic()  # The session's reading may be older than the message.
        trims = [(point, now - age / 1e6) for point, age in _AGED_TRIM.iter_unpack(message[_TRIMS_AT:])]
        newest: int = trims[0][0]
        self._trims = trims
        self.trimmed_before = max(self.trimmed_before, newest)
        return newest
