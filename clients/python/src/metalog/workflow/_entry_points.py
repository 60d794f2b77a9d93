"""Running a workflow, and talking to one from outside: each blocking, and for asyncio."""

import contextlib
import math
import os
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, TypeVar, cast

from .. import request
from ..async_client import AsyncClient
from ..client import Client
from ..errors import IdReused, MetalogError, Trimmed
from ._async_run import AsyncContext, AsyncRun
from ._blocking_run import BlockingRun, Context
from ._checkpoints import Checkpoint
from ._errors import value_of
from ._history import SIGNAL_PREFIX
from ._io import AsyncIo, BlockingIo, Io, complete
from ._recorder import Recorder
from ._replay import check_event, open_history
from ._values import decode, encode, same

T = TypeVar("T")


def run(
    client: Client,
    id: str,
    workflow: Callable[[Context, Any], T | Checkpoint],
    input: Any = None,
    *,
    name: str | None = None,
    hold: bool = True,
) -> T:
    """Starts or resumes the workflow `id`, and gives its result. Every run gets the first run's input.

    Raises HistoryMismatch if the first run had a `name` and this is not it, and Trimmed if any of the
    history is gone. Trims pass over it until the result, unless the first run turns `hold` off.
    """
    io = BlockingIo(client)
    recorder = Recorder(io, id, hold)
    while True:
        first_input = complete(open_history(recorder, name, input))
        try:
            if not recorder.history.has_ended():
                BlockingRun(io, recorder).complete(partial(_with_input, workflow, first_input))
        except Trimmed:
            # A twin may have gone on, and released this round.
            if not complete(recorder.skip_to_checkpoint()):
                raise
        if recorder.history.get("result"):
            return cast(T, _recorded_result(recorder))


async def run_async(
    client: AsyncClient,
    id: str,
    workflow: Callable[[AsyncContext, Any], Awaitable[T | Checkpoint]],
    input: Any = None,
    *,
    name: str | None = None,
    hold: bool = True,
) -> T:
    io = AsyncIo(client)
    recorder = Recorder(io, id, hold)
    while True:
        first_input = await open_history(recorder, name, input)
        try:
            if not recorder.history.has_ended():
                await AsyncRun(io, recorder).complete(partial(_with_input, workflow, first_input))
        except Trimmed:
            if not await recorder.skip_to_checkpoint():
                raise
        if recorder.history.get("result"):
            return cast(T, _recorded_result(recorder))


def signal(client: Client, workflow: str, event: str, value: Any = None, *, id: str | None = None) -> None:
    """Sends an event to a workflow, once for each `id`. That workflow needn't have started."""
    complete(_signal(BlockingIo(client), workflow, event, value, id))


async def signal_async(
    client: AsyncClient, workflow: str, event: str, value: Any = None, *, id: str | None = None
) -> None:
    await _signal(AsyncIo(client), workflow, event, value, id)


def result(client: Client, workflow: str, *, timeout: float = math.inf) -> Any:
    """Waits for the result of a workflow that runs elsewhere. Raises its TerminalError, or TimeoutError."""
    return complete(_result(BlockingIo(client), workflow, timeout))


async def result_async(client: AsyncClient, workflow: str, *, timeout: float = math.inf) -> Any:
    return await _result(AsyncIo(client), workflow, timeout)


def _with_input(workflow: Callable[[Any, Any], Any], input: Any, context: Any) -> Any:
    return workflow(context, input)


async def _signal(io: Io, workflow: str, event: str, value: Any, name: str | None) -> None:
    id = SIGNAL_PREFIX + (os.urandom(16).hex() if name is None else name)
    data = encode({"event": check_event(event), "value": value})
    try:
        await io.call(request.append(workflow, data, id=id, hold="if_new"))
    except IdReused:
        # Another language or release may have spelled the same JSON otherwise.
        with contextlib.suppress(ValueError, MetalogError):
            first = await io.call(request.by_id(workflow, id))
            if first and same(decode(first.data), decode(data)):
                return
        raise


async def _result(io: Io, workflow: str, timeout: float) -> Any:
    recorder, deadline = Recorder(io, workflow), time.monotonic() + timeout
    while not recorder.history.get("result") and time.monotonic() < deadline:
        try:
            await recorder.follow(deadline - time.monotonic())
        except Trimmed:
            await recorder.open()
        if recorder.history.get("checkpoint"):
            await recorder.open()
    if not recorder.history.get("result"):
        await recorder.open()
    if not recorder.history.get("result"):
        raise TimeoutError(f"{workflow} didn't finish within {timeout} s")
    return _recorded_result(recorder)


def _recorded_result(recorder: Recorder) -> Any:
    entry = recorder.history.get("result")
    assert entry
    return value_of(entry.content())
