"""Takes a workflow from its history to its result, with one run for each round."""

from collections.abc import Callable
from functools import partial
from typing import Any

from ..errors import Trimmed
from ._async_run import AsyncRun
from ._blocking_run import BlockingRun
from ._entries import FORMAT
from ._errors import HistoryMismatch
from ._io import BlockingIo, Io
from ._recorder import Recorder

Workflow = Callable[[Any, Any], Any]


async def open_or_begin(recorder: Recorder, name: str | None, input: Any) -> None:
    if name is not None and not isinstance(name, str):
        raise TypeError(f"a workflow's name must be a string, not {name!r}")
    await recorder.open()
    recorder.put("input", {"value": input, "workflow_format": FORMAT} | ({"name": name} if name else {}))
    await recorder.flush()
    history = recorder.history
    if (first := history.start.get("name", name)) != name:
        raise HistoryMismatch(f"{history.tag} belongs to the workflow {first!r}, not to {name!r}")
    await recorder.hold_format_1()


async def run_rounds(io: Io, recorder: Recorder, workflow: Workflow) -> None:
    """The recorder is open. Afterwards its history has a result, unless the workflow is suspended."""
    first_round, dispatch = recorder.history.round, recorder.dispatch
    while not recorder.history.get("result"):
        history = recorder.history
        try:
            await recorder.release_earlier_rounds()
            # Rounds that only take signals have no step at which a late run would stop.
            is_late = (
                history.round > first_round and not history.has_ended and dispatch and dispatch.is_late()
            )
            if is_late and await recorder.suspend({"until": 0, "between_rounds": True}, history.last):
                return
            body = partial(_with_input, workflow, history.start.get("value"))
            if history.has_ended:
                pass
            elif isinstance(io, BlockingIo):
                BlockingRun(io, recorder).complete(body)
            else:
                await AsyncRun(io, recorder).complete(body)
        except Trimmed:
            # A twin may have gone on, and released this round.
            if not await recorder.skip_to_checkpoint():
                raise
        else:
            if not history.has_ended:
                return
        if not recorder.history.get("result"):
            await recorder.open()


def _with_input(workflow: Workflow, input: Any, context: Any) -> Any:
    return workflow(context, input)
