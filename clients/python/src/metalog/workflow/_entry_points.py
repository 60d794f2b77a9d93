"""Running a workflow, and talking to one from outside: each blocking, and for asyncio."""

import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping
from typing import Any, TypeVar, cast

from .._cursor import OUTAGE_PAUSE_SECONDS
from .._handover import copies_arguments
from ..async_client import AsyncClient
from ..client import Client
from ..errors import IdReused, MetalogError, in_doubt
from ._async_run import AsyncContext
from ._blocking_run import Context
from ._checkpoints import Checkpoint
from ._entries import CANCEL, CANCEL_FORMAT, FORMAT_7, STOP_STEPS
from ._errors import value_of
from ._io import AsyncIo, BlockingIo, Io, complete
from ._reader import Reader
from ._recorder import Recorder
from ._rounds import Workflow, open_or_begin, run_rounds
from ._signalling import append_note, send_signal
from ._starting import input_of, is_workflows, start_or_adopt, traits_of
from ._status import Status, status_of, unfinished_page
from ._values import Content, encode

T = TypeVar("T")


def run(
    client: Client,
    id: str,
    workflow: Callable[[Context, Any], T | Checkpoint],
    input: Any = None,
    *,
    name: str | None = None,
    key: str | None = None,
    hold: bool = True,
) -> T:
    """Starts or resumes the workflow `id`, and gives its result. Every run gets the first run's input.

    Raises HistoryMismatch if the first run had a `name` and this is not it, and Trimmed if any of the
    history is gone. Trims pass over it until the result, unless the first run turns `hold` off.
    """
    return cast(T, complete(_run(BlockingIo(client), id, workflow, input, name, key, hold)))


@copies_arguments
async def run_async(
    client: AsyncClient,
    id: str,
    workflow: Callable[[AsyncContext, Any], Awaitable[T | Checkpoint]],
    input: Any = None,
    *,
    name: str | None = None,
    key: str | None = None,
    hold: bool = True,
) -> T:
    return cast(T, await _run(AsyncIo(client), id, workflow, input, name, key, hold))


def start(
    client: Client,
    id: str,
    input: Any = None,
    *,
    key: str | None = None,
    fair_key: str | None = None,
    labels: Mapping[str, str] | None = None,
    traceparent: str | None = None,
) -> bool:
    """Has the cluster run the workflow `id`, by calling its prefix's function. False if it had begun.

    Its steps' keys depend on `key`, which tells it from a forgotten workflow that had the same ID. Workflows
    with different `fair_key`s take turns for calls, and `list` finds it by its `labels`. Each of its
    calls, and of its children's, has the header `traceparent`.
    """
    return complete(
        _start(BlockingIo(client), id, input_of(input, key) | traits_of(fair_key, labels, traceparent))
    )


@copies_arguments
async def start_async(
    client: AsyncClient,
    id: str,
    input: Any = None,
    *,
    key: str | None = None,
    fair_key: str | None = None,
    labels: Mapping[str, str] | None = None,
    traceparent: str | None = None,
) -> bool:
    return await _start(AsyncIo(client), id, input_of(input, key) | traits_of(fair_key, labels, traceparent))


def signal(client: Client, workflow: str, event: str, value: Any = None, *, id: str | None = None) -> bool:
    """Sends an event to a workflow, once for each `id`. It needn't have started. False if it has ended."""
    return complete(send_signal(BlockingIo(client), workflow, event, value, id))


@copies_arguments
async def signal_async(
    client: AsyncClient, workflow: str, event: str, value: Any = None, *, id: str | None = None
) -> bool:
    return await send_signal(AsyncIo(client), workflow, event, value, id)


def result(client: Client, workflow: str, *, timeout: float = math.inf) -> Any:
    """Waits for the result of a workflow that runs elsewhere. Raises its TerminalError, or TimeoutError."""
    return complete(_result(BlockingIo(client), workflow, timeout))


async def result_async(client: AsyncClient, workflow: str, *, timeout: float = math.inf) -> Any:
    return await _result(AsyncIo(client), workflow, timeout)


def cancel(client: Client, workflow: str, reason: str = "", *, stop_steps: bool = False) -> bool:
    """Has the workflow's operations raise Cancelled, once. False if it hasn't begun, or has ended.

    With `stop_steps`, also after an earlier cancel, it spares only undos and what has `cancellable=False`.
    """
    return complete(_cancel(BlockingIo(client), workflow, reason, stop_steps))


async def cancel_async(
    client: AsyncClient, workflow: str, reason: str = "", *, stop_steps: bool = False
) -> bool:
    return await _cancel(AsyncIo(client), workflow, reason, stop_steps)


def show(client: Client, workflow: str) -> Status | None:
    """None if the workflow hasn't begun."""
    return complete(status_of(BlockingIo(client), workflow))


async def show_async(client: AsyncClient, workflow: str) -> Status | None:
    return await status_of(AsyncIo(client), workflow)


def unfinished(client: Client, prefix: str = "") -> Iterator[Status]:
    """The workflows with this prefix that haven't ended, in no useful order. It reads each one's history."""
    cursor: str | None = ""
    while cursor is not None:
        found, cursor = complete(unfinished_page(BlockingIo(client), prefix, cursor))
        yield from found


async def unfinished_async(client: AsyncClient, prefix: str = "") -> AsyncIterator[Status]:
    cursor: str | None = ""
    while cursor is not None:
        found, cursor = await unfinished_page(AsyncIo(client), prefix, cursor)
        for status in found:
            yield status


async def _run(
    io: Io, id: str, workflow: Workflow, input: Any, name: str | None, key: str | None, hold: bool
) -> Any:
    recorder = Recorder(io, id, hold)
    await open_or_begin(recorder, name, key, input)
    await run_rounds(io, recorder, workflow)
    return _recorded_result(recorder)


async def _start(io: Io, id: str, input: Content) -> bool:
    return await start_or_adopt(io, id, input)


async def _cancel(io: Io, workflow: str, reason: str, stop_steps: bool) -> bool:
    if not isinstance(reason, str):
        raise TypeError(f"the reason must be a string, not {reason!r}")
    reader = Reader(io, workflow)
    if not (await reader.open_if_kept() and is_workflows(reader.history)) or reader.history.get("result"):
        return False
    was_cancelled = reader.history.cancel or reader.history.start.get("was_cancelled")
    note = {"workflow_format": CANCEL_FORMAT} | ({"reason": reason} if reason else {})
    if not (was_cancelled or await _append_once(io, workflow, CANCEL, note)):
        return False
    if stop_steps:
        try:
            await _append_once(io, workflow, STOP_STEPS, {"workflow_format": FORMAT_7})
        except MetalogError as error:
            raise (error if was_cancelled else in_doubt(error)) from None
    return True


async def _append_once(io: Io, workflow: str, id: str, note: Content) -> bool:
    try:
        return await append_note(io, workflow, id, encode(note))
    except IdReused:
        return True


async def _result(io: Io, workflow: str, timeout: float) -> Any:
    reader, deadline = Reader(io, workflow), time.monotonic() + timeout
    while True:
        last_try = time.monotonic() >= deadline
        try:
            if result := await reader.await_result(deadline - time.monotonic()):
                return value_of(result.content())
        except MetalogError as error:
            if last_try or not error.retry:
                raise
            await io.sleep(OUTAGE_PAUSE_SECONDS)
        if last_try:
            raise TimeoutError(f"{workflow} didn't finish within {timeout} s")


def _recorded_result(recorder: Recorder) -> Any:
    entry = recorder.history.get("result")
    assert entry
    return value_of(entry.content())
