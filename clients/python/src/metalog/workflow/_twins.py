"""Whether a twin may be calling a step that was reached before the cancel.

If so, only the step's function can say when it has had its effect, and a compensation must come after. The
dispatcher knows of earlier calls. A later one might begin the step while this run stops it, so each run
records its answer first, and goes by the one that wins.
"""

from ._entries import Entry
from ._recorder import Recorder


class Twins:
    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._history = recorder.history
        number, self._are_ruled_out = 1, False
        while answer := self._history.get(f"twins/{number}"):
            number, self._are_ruled_out = number + 1, not answer.fields().get("value")
        self._id = f"twins/{number}"

    def may_be_calling(self, cancel: Entry) -> bool | None:
        """None until the record that it queues has been appended."""
        dispatch = self._recorder.dispatch
        # Twins that began between this run and the cancel have recorded nothing.
        if not dispatch or cancel.seq > dispatch.opened_at:
            return True
        if self._are_ruled_out:
            return False
        if answer := self._history.get(self._id):
            return bool(answer.fields().get("value"))
        self._recorder.put(self._id, {"value": dispatch.may_overlap(since=cancel.time)})
        return None
