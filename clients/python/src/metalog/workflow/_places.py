"""A gateway may cut off the answer that frees a call's places under a limit, so the history shows it too.

A claim that takes a place has its call's number as `place`. The step's outcome or the claim's end gives the
place back. A dropped step gets neither, so its run appends `freed/CALL` once the function has ended.
"""

import contextlib

from .. import request, values
from ..errors import MetalogError
from ._dispatch import Dispatch
from ._entries import Claim
from ._history import History
from ._recorder import Recorder


async def free_places(recorder: Recorder, dispatch: Dispatch) -> None:
    """If this fails, and the answer is lost too, the call's timeout frees them."""
    histories = recorder.placed_in
    if any(_seems_in_use(history, it) for history in histories for it in _placed(history, dispatch)):
        freed = values.Entry(b"{}", f"freed/{dispatch.number}")
        with contextlib.suppress(MetalogError):
            await recorder.io.call(request.append_batch(recorder.history.tag, [freed], since=recorder.date))


def _placed(history: History, dispatch: Dispatch) -> list[Claim]:
    return [it for it in history.claims if "place" in it.fields and it.fields["place"] == dispatch.number]


def _seems_in_use(history: History, claim: Claim) -> bool:
    """If the step has other claims, its outcome may be that of a stop, or of a twin's call."""
    is_contested = len(history.claims_by_step[claim.step]) > 1
    return not history.get(claim.end) and (is_contested or not history.get(claim.step))
