"""Running a workflow, and talking to one from outside: each blocking, and for asyncio."""

import math
import os
import time
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar, cast

from .. import request
from ..async_client import AsyncClient
from ..client import Client
from ..values import Appended
from ._context import DEFAULT_RETRIES, AsyncContext, value_of
from ._history import SIGNAL_PREFIX, History, encode
from ._io import AsyncIo, BlockingIo, Io, complete

T = TypeVar("T")


class Context:
    """A workflow's first argument, under `run`: AsyncContext's methods, blocking. For one thread."""

    def __init__(self, inner: AsyncContext) -> None:
        self.id = inner.id
        self._inner = inner

    def step(self, name: str, fn: Callable[[str], T], *, retries: int = DEFAULT_RETRIES) -> T:
        """Gives the recorded result of `name`, or records `fn(key)`. `fn` may run more than once."""
        return complete(self._inner.step(name, fn, retries=retries))

    def wait_for(self, event: str, *, timeout: float | None = None) -> Any:
        return complete(self._inner.wait_for(event, timeout=timeout))

    def signal(self, workflow: str, event: str, value: Any = None) -> None:
        complete(self._inner.signal(workflow, event, value))

    def sleep(self, name: str, seconds: float) -> None:
        complete(self._inner.sleep(name, seconds))


def run(client: Client, id: str, workflow: Callable[[Context, Any], T], input: Any = None) -> T:
    """Starts or resumes the workflow `id`, and gives its result. Every run gets the first run's input.

    Raises Trimmed if any of its history is gone.
    """
    inner = AsyncContext(BlockingIo(client), id)
    return cast(T, complete(inner._run(lambda first_input: workflow(Context(inner), first_input), input)))


async def run_async(
    client: AsyncClient, id: str, workflow: Callable[[AsyncContext, Any], Awaitable[T]], input: Any = None
) -> T:
    context = AsyncContext(AsyncIo(client), id)
    return cast(T, await context._run(lambda first_input: workflow(context, first_input), input))


def signal(client: Client, workflow: str, event: str, value: Any = None, *, id: str | None = None) -> None:
    """Sends an event to a workflow, once for each `id`. That workflow needn't have started."""
    client.call(_signal(workflow, event, value, id))


async def signal_async(
    client: AsyncClient, workflow: str, event: str, value: Any = None, *, id: str | None = None
) -> None:
    await client.call(_signal(workflow, event, value, id))


def result(client: Client, workflow: str, *, timeout: float = math.inf) -> Any:
    """Waits for the result of a workflow that runs elsewhere. Raises its TerminalError, or TimeoutError."""
    return complete(_result(BlockingIo(client), workflow, timeout))


async def result_async(client: AsyncClient, workflow: str, *, timeout: float = math.inf) -> Any:
    return await _result(AsyncIo(client), workflow, timeout)


def _signal(workflow: str, event: str, value: Any, id: str | None) -> request.Request[Appended]:
    name = os.urandom(16).hex() if id is None else id
    return request.append(workflow, encode({"event": event, "value": value}), id=SIGNAL_PREFIX + name)


async def _result(io: Io, workflow: str, timeout: float) -> Any:
    history = History(io, workflow)
    if not await history.wait_until(lambda: history.has(workflow, "result"), time.time() + timeout):
        raise TimeoutError(f"{workflow} didn't finish within {timeout} s")
    return value_of(history.content("result"))
