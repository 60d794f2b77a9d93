"""A cancel ends a workflow whose code fails outside its steps, and still runs the undos.

The failing run only records the result in a note. Each later replay takes the function as far as the
history does, to learn its undos, and then leaves it. So code that has been mended can't go on half undone.
"""

from typing import Any

from ..errors import MetalogError
from ._causes import failure_of
from ._dispatch import Suspect
from ._entries import FORMAT_7, GAVE_UP
from ._errors import GaveUp, HistoryMismatch, Replayed, Undecided, value_of
from ._recorder import Recorder
from ._replay import Replay


async def give_up(recorder: Recorder, replay: Replay, failure: Exception) -> Replay:
    """Call it with what has ended a run. Gives the replay for `raise_result`, or else raises."""
    history = recorder.history
    replay.check_inferred_path()
    is_only_checked = recorder.is_dry and (isinstance(failure, Replayed) or not history.get(GAVE_UP))
    if history.has_ended or is_only_checked or not _ends_by_cancel(replay, failure):
        raise failure
    if replay.follows_giving_up:
        return replay.after_giving_up()
    if not history.get(GAVE_UP):
        cause = failure_of(failure)
        try:
            replay.check_reached()
        except HistoryMismatch as mismatch:
            recorder.beliefs.trust_patches()
            mismatch.args = (f"{mismatch}. Its cancel waits for that, since this code fails with {cause}",)
            raise mismatch from failure
        result = history.cancellation()
        error = f"{result['error']} (its code failed with {cause})"
        # A handler that has failed may have left a refund unmade, so someone must look at it.
        if replay.interruption.knows_of_cancel() and not replay.interruption.stop():
            result = {}
        await recorder.append_now({GAVE_UP: result | {"error": error, "workflow_format": FORMAT_7}})
    raise GaveUp(f"the cancel has given {history.tag} up")


def raise_result(recorder: Recorder, _context: Any) -> Any:
    """It stands in for the workflow's function."""
    record = recorder.history.get(GAVE_UP)
    assert record
    return value_of(record.content())


def _ends_by_cancel(replay: Replay, failure: Exception) -> bool:
    if isinstance(failure, GaveUp):
        return True
    if not replay.may_give_up(failure) or isinstance(failure, HistoryMismatch | Suspect):
        return False
    if isinstance(failure, MetalogError) and failure.code not in ("too_large", "invalid"):
        return False
    # A function that has gone on may have refunded by hand, or have chosen to deliver.
    needs_operator = isinstance(failure, Undecided) or replay.interruption.has_gone_on
    return not needs_operator or bool(replay.interruption.stop() or replay.follows_giving_up)
