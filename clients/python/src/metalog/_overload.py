"""What keeps a session from adding to an overload. docs/protocol/traffic.md has the rules."""

import math
from collections import deque

from ._connection import Operation

_LEAST_LIMIT = 8
_CAUTIOUS_ROUNDS = 4
_LONG_QUEUE_SECONDS = 0.2
# An engine tells of a queue that lasts at least once in this time.
_SHORTEST_ROUND_SECONDS = 0.02
# A program that replaces each call that ends leaves no room for old ones, unless they have a share.
_TURNS_FOR_EACH_OLDEST = 8
# Savings are kept as time, which also earns them.
_REPEAT_PRICE = 0.02
_MOST_SAVED = 500 * _REPEAT_PRICE


class Limit:
    """How many operations may be under way. It shrinks while an engine says that they queue."""

    def __init__(self, most: int) -> None:
        self.value = self.most = most
        self.crowded_until = -math.inf
        self._quiet_rounds = 0  # Negative in a round in which it has shrunk.
        self._round_began = -math.inf

    def on_crowded(self, queued: float, under_way: int, now: float) -> None:
        self.crowded_until = now + queued
        if self._quiet_rounds < 0:
            return
        used = min(self.value, under_way)
        self.value = max(used // 2 if queued > _LONG_QUEUE_SECONDS else used * 7 // 8, _LEAST_LIMIT)
        self._quiet_rounds, self._round_began = -1, now

    def on_answer(self, sent_at: float, now: float) -> None:
        """A round ends when an operation that was sent in it is answered."""
        if sent_at < self._round_began or now < self._round_began + _SHORTEST_ROUND_SECONDS:
            return
        self._round_began = now
        self._quiet_rounds += 1
        if self._quiet_rounds:
            growth = self.value if self._quiet_rounds > _CAUTIOUS_ROUNDS else self.value // 8
            self.value = min(self.value + growth, self.most)


class Backlog(deque[Operation]):
    """The operations that wait for a place in the window.

    They go in order while that serves them all in time. Once the oldest has used half of its time, some must
    fail, and in order all would be late. So the newest go first then.
    """

    _turns = 0

    def take_next(self, now: float) -> Operation:
        oldest = self[0]
        self._turns += 1
        is_late = 2 * now >= oldest.queued_at + oldest.deadline
        return self.pop() if is_late and self._turns % _TURNS_FOR_EACH_OLDEST else self.popleft()


def needs_budget(operation: Operation) -> bool:
    """A blocking read doesn't, since it earns nothing while it waits."""
    error = operation.last_error
    return error is not None and error.code == "overloaded" and not operation.request.wait


class RetryBudget:
    """How often operations that were refused as `overloaded` may be repeated. Answers earn the repeats."""

    def __init__(self) -> None:
        self._saved = _MOST_SAVED
        self._saved_until = -math.inf

    def on_answer(self, was_repeated: bool) -> None:
        self._saved += _REPEAT_PRICE * (1.5 if was_repeated else 0.1)

    def take(self, now: float) -> bool:
        if now < self.next_time():
            return False
        self._saved = min(self._saved + now - self._saved_until, _MOST_SAVED) - _REPEAT_PRICE
        self._saved_until = now
        return True

    def next_time(self) -> float:
        return self._saved_until + _REPEAT_PRICE - self._saved
