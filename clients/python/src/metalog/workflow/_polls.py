"""A wait with a timeout of 0 is a *poll*. A workflow that drains its signals ends when one times out.

A signal that comes between that timeout and the result would be accepted, and never taken. But nothing has
followed from the timeout yet. So the run takes it back, with the record `wait/N+/EVENT`, and replays.
"""

from collections.abc import Callable

from ._entries import CLOSED, FORMAT_6
from ._errors import HistoryMismatch
from ._operations import Operation, Recorded, Wait
from ._recorder import Recorder
from ._values import Content, encode

# A flood of signals could keep failing a condition.
_MAX_CONFLICTS = 100
# In a round. A sender may be quicker than a replay.
_MAX_TAKEN_BACK = 100


class Polls:
    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._history = recorder.history
        # By event. Since these timed out, the workflow has begun and ended nothing but polls.
        self._last: dict[str, Wait] = {}
        self._reopened = len(self._history.reopened)

    def came_last(self) -> bool:
        return bool(self._last)

    def note_begun(self, operation: Operation) -> None:
        if self._last and not (isinstance(operation, Wait) and operation.timeout == 0):
            self._last.clear()
        self._recorder.has_last_polls = bool(self._last)

    def note_given(self, operation: Operation, outcome: Content, has_function_ended: bool) -> None:
        if "cancelled" in outcome:
            if isinstance(operation, Recorded) or not has_function_ended:
                self._last.clear()
        elif not (isinstance(operation, Wait) and operation.timeout == 0):
            self._last.clear()
        elif "error" not in outcome:
            self._last.pop(operation.event, None)
        elif operation.is_poll():
            self._last.setdefault(operation.event, operation)

    def check(self) -> None:
        if len(self._history.reopened) != self._reopened:
            raise HistoryMismatch(f"a timeout of {self._history.tag} has been taken back")

    async def end_with(self, result: bytes | None, check_code: Callable[[], None]) -> None:
        """If the workflow has ended with polls, it appends the result unless a signal has come for those.
        Without a result, it only closes the workflow to further signals."""
        history = self._history
        for _ in range(_MAX_CONFLICTS if self._last and self._reopened < _MAX_TAKEN_BACK else 0):
            if history.has_ended:
                return
            if poll := next((it for it in self._last.values() if history.inbox.first(it.event)), None):
                batch = {poll.reopening: encode({"workflow_format": FORMAT_6})}
            elif history.closed_at():
                return
            elif result is None:
                batch = {CLOSED: encode({"at_end": True})}
            elif history.count_untaken():
                batch = {"untaken": encode(history.untaken()), "result": result}
            else:
                batch = {"result": result}
            await self._recorder.extend(batch)
            check_code()
