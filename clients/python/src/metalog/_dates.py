"""An append's date: the newest trim point that its client knew.

By that the cluster refuses an attempt which is so late that the ID of the call's record may be gone.
"""

import math

from ._wire import U32

# A call that is older may have had a record with its ID at its start, so it gets no new date.
REDATING_SECONDS = 10
# An append first asks for a date, unless an answer has brought the trim point within this time.
_LIFETIME_SECONDS = 1


class Dates:
    """All of a client's threads share one. A race between them only makes a date too early."""

    def __init__(self) -> None:
        self.trimmed_before = 1
        self.fresh_until = -math.inf

    def renew(self, trimmed_before: int, now: float) -> None:
        """From an answer that needed the quorum. After a restore it may be lower than the last."""
        self.trimmed_before = trimmed_before
        self.fresh_until = now + _LIFETIME_SECONDS


class CallDate:
    """The parameters `since` and `upto` of a call of the API, unless its caller has given them."""

    def __init__(self, target_at: int, target: bytes) -> None:
        self._target_at = target_at
        self.has_own_since = b"?since=" in target or b"&since=" in target
        self.has_own_upto = b"?upto=" in target or b"&upto=" in target
        self.upto: int | None = None  # Once an engine has asked for it.

    def added_to(self, body: bytes, since: int) -> bytes:
        more = b"" if self.has_own_since else b"&since=%d" % since
        more += b"" if self.upto is None else b"&upto=%d" % self.upto
        start = self._target_at + U32.size
        end = start + U32.unpack_from(body, self._target_at)[0]
        target = body[start:end] + more
        return b"".join((body[: self._target_at], U32.pack(len(target)), target, body[end:]))
