"""One run of a workflow under asyncio, whose operations may overlap."""

import asyncio
import contextlib
import contextvars
import math
import time
import weakref
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar, overload

from ..errors import MetalogError
from ._errors import HistoryMismatch, recorded_form, value_of
from ._io import AsyncIo
from ._operations import DEFAULT_RETRIES, Operation, Sleep, Step
from ._recorder import Recorder
from ._replay import Replay, refuse_inside_step
from ._turns import Turns
from ._values import Content

T = TypeVar("T")

_in_step_of: contextvars.ContextVar[object] = contextvars.ContextVar("metalog.in_step_of", default=None)


class AsyncContext:
    """A workflow's first argument, under `run_async`. Operations may overlap, race and be cancelled."""

    def __init__(self, run: "AsyncRun", id: str) -> None:
        self.id = id
        self._run = run

    @overload
    async def step(self, name: str, fn: Callable[[str], Awaitable[T]], *, retries: int = ...) -> T: ...
    @overload
    async def step(self, name: str, fn: Callable[[str], T], *, retries: int = ...) -> T: ...
    async def step(self, name: str, fn: Callable[[str], Any], *, retries: int = DEFAULT_RETRIES) -> Any:
        """Gives the recorded result of `name`. If there is none, it calls `fn(key)` and records that.

        `fn` may run more than once, even at the same time. Give `key` to whatever it calls, as an
        idempotency key. Exceptions other than TerminalError are retried, and then end this run unrecorded.
        """
        return await self._run.perform(lambda replay: replay.step(name, fn, retries))

    async def wait_for(self, event: str, *, timeout: float | None = None) -> Any:
        """The value of the next signal named `event`, which may have come already. Or WaitTimeout."""
        return await self._run.perform(lambda replay: replay.wait(event, timeout), counted="wait")

    async def signal(self, workflow: str, event: str, value: Any = None) -> None:
        """Sends an event to a workflow, exactly once. That workflow needn't have started."""
        await self._run.perform(lambda replay: replay.signal(workflow, event, value), counted="signal")

    async def sleep(self, name: str, seconds: float) -> None:
        """Returns `seconds` after the first run got here."""
        await self._run.perform(lambda replay: replay.sleep(name, seconds))


class _Outcome(asyncio.Future[Content]):
    """Reports its cancelling at once. A callback would come after the task that cancelled it has gone on."""

    on_cancel: Callable[[], None]

    def cancel(self, msg: Any = None) -> bool:
        if not self.done():
            self.on_cancel()
        return super().cancel(msg)


class AsyncRun:
    def __init__(self, io: AsyncIo, recorder: Recorder) -> None:
        self._io = io
        self._recorder = recorder
        self._replay = Replay(recorder)
        self._loop = asyncio.get_running_loop()
        self._turns = Turns(self._wake)
        self._variables = Turns.outside(contextvars.copy_context())
        self._outcomes: dict[Operation, _Outcome] = {}
        self._tasks: weakref.WeakSet[asyncio.Task[Any]] = weakref.WeakSet()  # All that end with the run.
        self._steps: dict[Operation, asyncio.Task[None]] = {}
        self._writer: asyncio.Task[None] | None = None
        self._reader: asyncio.Task[None] | None = None
        self._alarm: asyncio.TimerHandle | None = None
        self._awake = False
        self._turn_is_recorded = True  # Whether the history, and not a timer or I/O, caused this turn.
        self._ended = asyncio.Event()
        self._result: Content | None = None
        self._failure: BaseException | None = None

    async def complete(self, body: Callable[[AsyncContext], Any]) -> None:
        """Afterwards the history has ended. Whatever it raises, none of the run's tasks is left."""
        main = self._loop.create_task(self._run_body(body), context=self._turns.inside())
        self._tasks.add(main)
        self._wake()
        try:
            await self._ended.wait()
            await self._stop()
            if self._failure:
                await self._keep_progress()
                raise self._failure
            await self._flush()
            if self._result:
                await self._recorder.end_round(self._result, self._replay.taken)
        finally:
            if self._writer:
                self._tasks.add(self._writer)
            await self._stop()

    async def perform(self, begin: Callable[[Replay], Operation], counted: str | None = None) -> Any:
        in_step = _in_step_of.get() is self
        if not self._ended.is_set():
            try:
                if counted and in_step:
                    raise refuse_inside_step(counted)
                operation = begin(self._replay)
            except Exception as failure:
                self._end(failure)
        if self._ended.is_set():
            raise asyncio.CancelledError(f"this run of {self._recorder.history.tag} has ended")
        outcome = self._outcomes[operation] = _Outcome(loop=self._loop)
        outcome.on_cancel = lambda: self._cancel(operation, in_step)
        if task := asyncio.current_task():
            self._tasks.add(task)
        self._wake()
        return value_of(await outcome)

    async def _run_body(self, body: Callable[[AsyncContext], Any]) -> None:
        try:
            value = await self._io.resolve(body(AsyncContext(self, self._recorder.history.tag)))
        except BaseException as error:
            result = recorded_form(error)
            self._end(None if result else error, result)
        else:
            self._end(None, {"value": value})

    def _end(self, failure: BaseException | None, result: Content | None = None) -> None:
        if not self._ended.is_set():
            if isinstance(failure, asyncio.CancelledError):
                # Raised as it is, it would look as if the run's own caller had been cancelled.
                cause, failure = (
                    failure,
                    RuntimeError(f"a task of {self._recorder.history.tag} was cancelled"),
                )
                failure.__cause__ = cause
            self._failure, self._result = failure, result
            self._ended.set()

    def _cancel(self, operation: Operation, in_step: bool) -> None:
        del self._outcomes[operation]
        self._replay.cancel(operation)
        if step := self._steps.pop(operation, None):
            step.cancel()
        if not (self._turn_is_recorded or in_step or isinstance(operation, Sleep)):
            problem = "was cancelled by something that the history doesn't record, such as asyncio's timeout"
            advice = "race it against context.sleep, or give the wait a timeout"
            self._end(RuntimeError(f"an operation of {self._recorder.history.tag} {problem}: {advice}"))

    def _wake(self) -> None:
        if not self._awake:
            self._awake = True
            self._loop.call_soon(self._advance, context=self._variables)

    def _advance(self) -> None:
        try:
            at_rest = self._take_turns()
            if self._recorder.history.has_ended():
                self._end(None)
            if self._ended.is_set():
                return
            self._start_work()
        except Exception as failure:
            return self._end(failure)
        self._awake = False
        if not at_rest:
            self._wake()

    def _take_turns(self) -> bool:
        at_rest = self._turns.take()
        self._turn_is_recorded = True
        while not self._ended.is_set() and (ended := self._replay.next()):
            operation, content = ended
            self._outcomes.pop(operation).set_result(content)
            at_rest = self._turns.take()
        self._turn_is_recorded = False
        return at_rest

    def _start_work(self) -> None:
        for step in self._replay.steps_to_call():
            step.variables.run(_in_step_of.set, self)
            self._steps[step] = self._loop.create_task(
                self._call(step), context=Turns.outside(step.variables)
            )
            self._tasks.add(self._steps[step])
        if self._alarm:
            self._alarm.cancel()
        delay = self._replay.poll_timers() - time.monotonic()
        self._alarm = self._loop.call_later(delay, self._wake) if delay < math.inf else None
        if self._recorder.has_queued() and (not self._writer or self._writer.done()):
            self._writer = self._loop.create_task(self._attend(self._recorder.flush_some))
        if self._replay.is_waiting() and (not self._reader or self._reader.done()):
            self._reader = self._loop.create_task(self._attend(self._recorder.follow))
            self._tasks.add(self._reader)

    async def _call(self, step: Step) -> None:
        try:
            await step.perform(self._io)
        except BaseException as failure:
            if step in self._outcomes:
                self._end(failure)
        self._steps.pop(step, None)
        self._wake()

    async def _attend(self, work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        try:
            await work()
        except Exception as failure:
            self._end(failure)
        self._wake()

    async def _stop(self) -> None:
        self._end(None)
        self._turns.close()
        if self._alarm:
            self._alarm.cancel()
        tasks = [task for task in self._tasks if not task.done()]
        self._tasks.clear()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _flush(self) -> None:
        if self._writer:
            await self._writer
        await self._recorder.flush()

    async def _keep_progress(self) -> None:
        """Records the steps that had finished, so that the next run needn't call them again."""
        if not isinstance(self._failure, MetalogError | HistoryMismatch):
            with contextlib.suppress(MetalogError):
                await self._flush()
