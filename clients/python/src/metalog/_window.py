"""Limits how many operations are on their way at once.

A larger burst would outlast its attempts' timeouts, and its retries would then crowd out its answers. But
operations that wait for a dead shard are in nobody's way, so they give their places up.
"""

import math
from collections import OrderedDict

from ._connection import Operation
from ._overload import Limit

# An operation is stuck if one that was sent this much later has been answered, or none for this long.
_STUCK_SECONDS = 0.25


class Window:
    def __init__(self, size: int) -> None:
        self.limit = Limit(size)
        self._peak = 0  # Since the last word of a queue.
        self._entered_at: OrderedDict[Operation, float] = OrderedDict()
        self._moved_at = -math.inf
        self._overtaken_at = -math.inf

    def has_place(self, now: float) -> bool:
        if len(self._entered_at) < self.limit.value:
            return True
        reference = now if now >= self._moved_at + _STUCK_SECONDS else self._overtaken_at
        while self._entered_at and self._oldest() + _STUCK_SECONDS <= reference:
            self._entered_at.popitem(last=False)
        return len(self._entered_at) < self.limit.value

    def opens_by(self) -> float:
        """When a full window has a place again, if nothing happens until then."""
        return max(self._oldest(), self._moved_at) + _STUCK_SECONDS

    def enter(self, operation: Operation, now: float) -> None:
        self._entered_at[operation] = now
        if len(self._entered_at) > self._peak:
            self._peak = len(self._entered_at)

    def leave(self, operation: Operation) -> None:
        self._entered_at.pop(operation, None)

    def note_answer(self, operation: Operation, now: float) -> None:
        self._moved_at = now
        if operation.sent_at > self._overtaken_at:
            self._overtaken_at = operation.sent_at
        if self.limit.value < self.limit.most:
            self.limit.on_answer(operation.sent_at, now)

    def note_crowded(self, queued: float, now: float) -> None:
        self.limit.on_crowded(queued, self._peak, now)
        self._moved_at, self._peak = now, len(self._entered_at)

    def note_transfer(self, now: float) -> None:
        """A long request or answer is crossing a slow link, and the others only wait behind it."""
        self._moved_at = now

    def _oldest(self) -> float:
        return next(iter(self._entered_at.values()))
