"""A sleep, or a wait's timeout. The log says when it has ended, and local clocks only when to ask it."""

import math
import time

from ._entries import Entry
from ._recorder import Recorder
from ._values import Content

# Where something ended: a record's number. A timer ends just before the first record that is past its time,
# so it adds that time and its own record's number. Whatever ends with the record itself adds infinity.
Position = tuple[int, float, int]


def position_of(entry: Entry) -> Position:
    return entry.seq, math.inf, 0


def checked_seconds(seconds: float) -> float:
    """A negative length leads to a time that has passed."""
    if not math.isfinite(seconds):
        raise ValueError(f"{seconds!r} is not a number of seconds")
    return max(seconds, 0)


def timer_fields(ms: int) -> Content:
    return {"value": math.ceil(time.time() * 1000) + ms, "ms": ms}


class Timer:
    def __init__(self, recorder: Recorder, id: str) -> None:
        self.id = id
        self._recorder = recorder
        self._history = recorder.history
        self._due: float | None = None
        # By the monotonic clock: when the time is certainly up, and when the wall clock suggests that it is.
        self._ring_at = math.inf
        self._ask_at = math.inf
        self._asked: str | None = None
        self._own_end: int | None = None

    def start(self, seconds: float, origin: Content) -> None:
        fields = timer_fields(math.ceil(seconds * 1000))
        self._own_end = fields["value"]
        self._recorder.put(self.id, fields | origin)

    def position(self) -> Position | None:
        start = self._history.get(self.id)
        if not start:
            return None
        if self._due is None:
            self._due = start.due()
            self._ring_at = self._latest_end(self._due)
            # Another run's record may be of any age. The log's clock may be far ahead of that run's.
            end = start.content()["value"]
            if end != self._own_end:
                self._ask_at = time.monotonic() + min(self._due, end) / 1000 - time.time()
                if dispatch := self._recorder.dispatch:
                    self._ask_at = min(self._ask_at, dispatch.estimate(self._due))
        ends = (self._history.first_past(start, self._due), self._history.get(f"alarm/{start.seq}"))
        return min(((end.seq, self._due, start.seq) for end in ends if end), default=None)

    def poll(self) -> float:
        """Queues the record that is due, if any. Gives the monotonic time at which to call it again."""
        start, now = self._history.get(self.id), time.monotonic()
        if not start or self._due is None:
            return math.inf
        if self._asked and self._history.get(self._asked):
            self._ring_at, self._asked = min(self._ring_at, self._latest_end(self._due)), None
        if now >= self._ring_at:
            self._recorder.put(f"alarm/{start.seq}", {})
            return math.inf
        if now >= self._ask_at:
            # This machine's clock may be ahead. A new record shows what time the log has.
            self._asked, self._ask_at = f"clock/{self._history.last}", math.inf
            self._recorder.put(self._asked, {})
        return min(self._ring_at, self._ask_at)

    def wake_times(self) -> dict[str, int]:
        """When the dispatcher must call, by the log's clock."""
        return {} if self._due is None else {"until": math.ceil(self._due)}

    def _latest_end(self, due: float) -> float:
        return time.monotonic() + (due - self._history.time) / 1000
