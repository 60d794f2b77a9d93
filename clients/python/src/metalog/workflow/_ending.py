"""Ends a round, with the workflow's result or with a checkpoint."""

from ._checkpoints import Checkpoint
from ._errors import as_childs, as_own
from ._recorder import Recorder
from ._values import Content, encode


async def end_round(recorder: Recorder, result: Content, knows_of_cancel: bool) -> None:
    """A twin's end will do too. Nothing may be queued."""
    history, value = recorder.history, result.get("value")
    if isinstance(value, Checkpoint):
        await recorder.check_kept()
        for id, data in history.inbox.copies():
            recorder.put(id, data)
        await recorder.flush()
        while not history.has_ended:
            await recorder.checkpoint(encode(history.checkpoint(value.state, knows_of_cancel)))
        return
    if (parent := history.start.get("parent")) and parent["id"] not in history.tombstones:
        # Nothing runs a workflow after its result, so the parent is told first. Twins agree by that note.
        recorder.put(parent["note"], as_childs(result), parent["id"])
        await recorder.flush()
        note = history.get(parent["note"], parent["id"])
        result = as_own(note.content()) if note else result
    data = encode(result)
    if not history.has_ended and not history.inbox:
        await recorder.extend({"result": data})
    if not history.has_ended:
        # A steady sender could keep failing a condition, so the list says how far it goes.
        recorder.put("untaken", history.inbox.listing() | {"seen": history.last})
        recorder.put("result", data)
        await recorder.flush()
