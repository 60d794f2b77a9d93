"""What a workflow can do durably."""

import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from typing import Any, TypeVar, overload

from .. import request
from ._history import SIGNAL_PREFIX, History, encode, key_of
from ._io import Io

T = TypeVar("T")

DEFAULT_RETRIES = 3
_FIRST_RETRY_SECONDS = 0.1
_LONGEST_RETRY_SECONDS = 30


class TerminalError(Exception):
    """A failure that is an answer, such as a declined card. It is recorded, and replayed like a result."""


class WaitTimeout(TerminalError):
    """The event didn't come in time. Every run sees the same."""


def value_of(content: dict[str, Any]) -> Any:
    if "error" in content:
        raise TerminalError(content["error"])
    return content.get("value")


class AsyncContext:
    """A workflow's first argument, under `run_async`. Steps may run concurrently."""

    def __init__(self, io: Io, id: str) -> None:
        self.id = id
        self._io = io
        self._history = History(io, id)
        self._names: set[str] = set()
        self._counts: Counter[tuple[str, ...]] = Counter()
        self._waiting: set[str] = set()
        self._failure: Exception | None = None

    @overload
    async def step(self, name: str, fn: Callable[[str], Awaitable[T]], *, retries: int = ...) -> T: ...
    @overload
    async def step(self, name: str, fn: Callable[[str], T], *, retries: int = ...) -> T: ...
    async def step(self, name: str, fn: Callable[[str], Any], *, retries: int = DEFAULT_RETRIES) -> Any:
        """Gives the recorded result of `name`. If there is none, it calls `fn(key)` and records that.

        `fn` may run more than once, even at the same time. Give `key` to whatever it calls, as an
        idempotency key. Exceptions other than TerminalError are retried, and then end this run unrecorded.
        """
        with self._guard():
            id = self._claim(f"step/{name}")
            if not self._history.has(self.id, id):
                await self._history.record(id, await self._attempt(fn, key_of(self.id, id), retries))
        return value_of(self._history.content(id))

    async def wait_for(self, event: str, *, timeout: float | None = None) -> Any:
        """The value of the next signal named `event`, which may have come already. Or WaitTimeout."""
        with self._guard():
            if event in self._waiting:
                raise ValueError(f"{self.id} is already waiting for {event!r}")
            self._waiting.add(event)
            came = await self._await_event(event, timeout)
            self._waiting.remove(event)
        if not came:
            raise WaitTimeout(f"no {event!r} came within {timeout} s")
        return self._history.events(event)[self._count("taken", event) - 1]

    async def signal(self, workflow: str, event: str, value: Any = None) -> None:
        """Sends an event to a workflow, exactly once. That workflow needn't have started."""
        with self._guard():
            id = SIGNAL_PREFIX + key_of(self.id, f"signal/{self._count('sent', workflow, event)}/{event}")
            if not self._history.has(workflow, id):
                await self._history.record_at(workflow, id, encode({"event": event, "value": value}))

    async def sleep(self, name: str, seconds: float) -> None:
        """Returns `seconds` after the first run got here."""
        with self._guard():
            deadline = await self._deadline(self._claim(f"sleep/{name}"), seconds)
            await self._io.sleep(max(deadline - time.time(), 0))

    async def _run(self, body: Callable[[Any], Any], input: Any) -> Any:
        await self._history.catch_up()
        if not self._history.has(self.id, "result"):
            first_input = await self._agree("input", input)
            try:
                content = {"value": await self._io.resolve(body(first_input))}
            except TerminalError as error:
                content = {"error": str(error)}
            with self._guard():
                await self._history.record("result", content)
        return value_of(self._history.content("result"))

    @contextmanager
    def _guard(self) -> Iterator[None]:
        """Other runs don't see an unrecorded failure. So a run that catches one must record nothing more."""
        if self._failure:
            raise self._failure
        try:
            yield
        except Exception as failure:
            self._failure = self._failure or failure
            raise
        except BaseException:
            self._failure = self._failure or RuntimeError(f"an operation of {self.id} was cancelled")
            raise

    def _claim(self, id: str) -> str:
        request.by_id(self.id, id)  # A name that can't be recorded is refused before anything is done.
        if id in self._names:
            raise ValueError(f"{self.id} uses the name {id!r} twice: in a loop, put the index in the name")
        self._names.add(id)
        return id

    def _count(self, *what: str) -> int:
        self._counts[what] += 1
        return self._counts[what]

    async def _attempt(self, fn: Callable[[str], Any], key: str, retries: int) -> dict[str, Any]:
        pause = _FIRST_RETRY_SECONDS
        while True:
            try:
                return {"value": await self._io.resolve(fn(key))}
            except TerminalError as error:
                return {"error": str(error)}
            except Exception:
                if retries <= 0:
                    raise
            await self._io.sleep(pause)
            retries, pause = retries - 1, min(2 * pause, _LONGEST_RETRY_SECONDS)

    async def _agree(self, id: str, value: Any) -> Any:
        if not self._history.has(self.id, id):
            await self._history.record(id, {"value": value})
        return value_of(self._history.content(id))

    async def _deadline(self, id: str, seconds: float) -> float:
        if not seconds >= 0:
            raise ValueError(f"{seconds!r} is not a number of seconds")
        return float(await self._agree(id, math.ceil((time.time() + seconds) * 1000))) / 1000

    async def _await_event(self, event: str, timeout: float | None) -> bool:
        def ready() -> bool:
            return len(self._history.events(event)) > self._counts["taken", event]

        name = f"{self._count('waits', event)}/{event}"
        if timeout is None:
            return await self._history.wait_until(ready, math.inf)
        # Twins' clocks differ, and the event may come between them, so the verdict is recorded too.
        deadline = await self._deadline(f"deadline/{name}", timeout)
        verdict = f"wait/{name}"
        await self._history.wait_until(lambda: ready() or self._history.has(self.id, verdict), deadline)
        return bool(await self._agree(verdict, ready()))
