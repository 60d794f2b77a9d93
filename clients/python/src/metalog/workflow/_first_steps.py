"""A cancel that comes before a workflow's first call stops its first steps, though they have no option.

Their errors must not reach a handler, which would take such a step for made and refund it, or take the error
for a failure and go on without its cancel. So the stop is first only tried, as a belief and with no record.
If the function then does anything but end, the round is replayed, and the steps are made.
"""

from ._errors import HistoryMismatch
from ._operations import Operation, Send
from ._recorder import Recorder
from ._steps import Step


class FirstSteps:
    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._history = history = recorder.history
        self._stopped: list[Step] = []
        self._may_stop = bool(history.cancel) and not (history.round or self._were_called())

    def note_begun(self, operation: Operation, turn: int) -> None:
        if not self._may_stop:
            return
        if turn or operation.cancellable is False or isinstance(operation, Send):
            return self.take_back()
        if not isinstance(operation, Step) or operation.cancellable or operation.claims.is_stopped():
            return
        if not operation.position() and self._recorder.beliefs.hold("first steps stop"):
            operation.is_stopped = True
            self._stopped.append(operation)

    def check(self) -> None:
        if self._stopped and self._were_called():
            self.take_back()

    def take_back(self) -> None:
        self._may_stop = False
        if self._stopped:
            raise HistoryMismatch(f"{self._history.tag} goes on after {self._stopped[0].id!r}")

    def claim_stops(self) -> bool:
        """Queues the claims by which the log decides between this run and a twin that calls the steps."""
        for step in self._stopped:
            if not step.claims.is_stopped():
                step.claims.stop(has_called=False)
        return bool(self._stopped)

    def _were_called(self) -> bool:
        history = self._history
        may_lack_claims = history.format_field() or self._recorder.was_restored() or history.start.get("keys")
        return bool(may_lack_claims) or any(it.run for it in history.claims)
