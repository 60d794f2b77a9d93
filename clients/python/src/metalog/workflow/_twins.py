"""Whether a twin may be calling a step that was reached before the cancel.

If so, only the step's function can say when it has had its effect, and a compensation must come after. The
dispatcher knows of earlier calls, and the history shows runs that it didn't call. A later run might begin the
step while this one stops it, so each records its answer first, and goes by the one that wins.
"""

from ._entries import START, Entry
from ._history import History
from ._recorder import Recorder

_OWN_RUN = "own_run"


async def announce_own_run(recorder: Recorder) -> None:
    """A run that the cluster didn't call makes itself known to those that it does, before any step."""
    if not recorder.dispatch and _is_started(recorder.history):
        recorder.put(_OWN_RUN, {})
        await recorder.flush()


class Twins:
    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._history = recorder.history
        self._own_run_at = 0  # When such a run last answered.
        self._last_answer = 0
        number, self._are_ruled_out = 1, False
        while answer := self._history.get(f"twins/{number}"):
            number, self._are_ruled_out = number + 1, not answer.fields().get("value")
            self._last_answer = answer.seq
            if answer.fields().get(_OWN_RUN):
                self._own_run_at = answer.time
        self._id = f"twins/{number}"

    def may_be_calling(self, cancel: Entry) -> bool | None:
        """None until the record that it queues has been appended."""
        dispatch = self._recorder.dispatch
        # Twins that began between this run and the cancel have recorded nothing.
        if cancel.seq > dispatch.opened_at if dispatch else not _is_started(self._history):
            return True
        if self._are_ruled_out:
            return False
        if answer := self._history.get(self._id):
            return bool(answer.fields().get("value"))
        if not dispatch:
            self._recorder.put(self._id, {"value": True, _OWN_RUN: True})
            return None
        start = self._history.get(START)
        handed_over_at = start.time if start and not self._history.began_with_start() else 0
        has_own_run = bool(handed_over_at or self._history.get(_OWN_RUN)) or not _is_started(self._history)
        since = max(cancel.time, handed_over_at, self._own_run_at)
        # A call knows of no twin that began after it. Such a one precedes the cancel, or has answered.
        is_outdated = dispatch.may_precede(max(cancel.seq, self._last_answer))
        self._recorder.put(self._id, {"value": dispatch.may_overlap(since, has_own_run or is_outdated)})
        return None


def _is_started(history: History) -> bool:
    return bool(history.get(START) or history.start.get("started"))
