"""Drives a session on an asyncio event loop.

It uses no asyncio transport: in a forked child that runs the same loop, one would read the parent's answers.
"""

import asyncio
import contextlib
import math
import os
import select
import socket
import time
from collections.abc import Callable
from functools import wraps
from typing import Concatenate, ParamSpec, TypeVar

from ._connection import Operation
from ._driver import FLUSH_EVERY, Driver
from ._settings import Settings
from .errors import MetalogError, client_closed
from .request import Request, tail

P = ParamSpec("P")
T = TypeVar("T")

_WINDOW = 4096
# A signal handler's exception can end a callback before it has begun. So every alarm is set twice.
_ALARM_DELAYS_SECONDS = (0, 0.1)


def _entry(method: Callable[Concatenate["LoopDriver", P], T]) -> Callable[Concatenate["LoopDriver", P], T]:
    """A signal handler's exception may strike in the middle of a message, and the loop runs on after it."""

    @wraps(method)
    def guarded(driver: "LoopDriver", /, *args: P.args, **kwargs: P.kwargs) -> T:
        try:
            return method(driver, *args, **kwargs)
        except BaseException as error:
            problem = f"the client was interrupted by {type(error).__name__}"
            driver._start_over(MetalogError("unavailable", problem, "unknown", retry=True))
            raise

    return guarded


class LoopDriver(Driver):
    def __init__(self, settings: Settings, loop: asyncio.AbstractEventLoop) -> None:
        super().__init__(settings, _WINDOW)
        self._loop = loop
        self._closed = False
        self._unflushed = 0
        self._watched: dict[int, int] = {}
        self._timers: list[asyncio.TimerHandle] = []
        self._timer_at = math.inf

    async def call(self, request: Request[T]) -> T:
        spent = 0.0
        if request.body_at:
            began, pid = self._now(), self._pid
            try:
                request.set_date(await self.call(tail(timeout=request.timeout)))
            except MetalogError as error:
                request.open_attempts += pid != self._pid  # After a fork, the parent goes on with it.
                raise request.failure(error) from None
            spent = self._now() - began
        if self._closed:
            raise request.failure(client_closed())
        future: asyncio.Future[T] = asyncio.Future(loop=self._loop)
        operation = self._submit(request, future, spent)
        try:
            return await future
        except asyncio.CancelledError:
            self._withdraw(operation)
            raise

    def close(self) -> None:
        self._closed = True
        self._start_over(client_closed())

    def _start_over(self, error: MetalogError) -> None:
        super()._start_over(error)
        self._unflushed = 0
        self._clear_alarm()

    @_entry
    def _now(self) -> float:
        self._wake()
        return self._session.clock.now

    @_entry
    def _submit(self, request: Request[T], future: "asyncio.Future[T]", spent: float) -> Operation:
        # Timeouts survive a stall, so a turn's calls can all go by the time of its first.
        if not self._unflushed or request.wait or self._pid != os.getpid():
            self._wake_for_call()
        operation = self._session.submit(request, future, spent)
        self._note_work()
        return operation

    @_entry
    def _withdraw(self, operation: Operation) -> None:
        self._wake()
        self._session.withdraw(operation)
        self._note_work()

    def _note_work(self) -> None:
        self._unflushed += 1
        if self._unflushed == 1:
            self._loop.call_soon(self._on_turn)
            self._set_alarm()  # It stands in for that callback, should that get lost.
        elif self._unflushed % FLUSH_EVERY == 0:
            self._flush()

    @_entry
    def _on_turn(self) -> None:
        self._unflushed = 0
        self._wake()
        self._settle()

    @_entry
    def _on_ready(self) -> None:
        self._wake()
        self._advance()
        self._settle()

    @_entry
    def _on_alarm(self) -> None:
        self._unflushed = 0
        self._clear_alarm()
        self._wake()
        self._advance()
        self._session.tick()
        self._settle()

    @_entry
    def _on_idle(self) -> None:
        if not self._unflushed:
            self._wake()
            self._watch(self._events())

    def _settle(self) -> None:
        """Does what the session asks for after an event."""
        self._flush()
        if events := self._events():
            self._watch(events)
        elif self._watched:
            # Forked children share the loop's epoll set, so they would spin once an idle connection of the
            # parent's is closed by its engine. Those who were just answered may call again first.
            self._loop.call_soon(self._on_idle)
        self._set_alarm()

    def _set_alarm(self) -> None:
        if self._session.alarm < self._timer_at:
            self._clear_alarm()
            self._timer_at = self._session.alarm
            seconds = self._session.clock.real_time_of(self._timer_at) - time.monotonic()
            for delay in _ALARM_DELAYS_SECONDS:
                self._timers.append(self._loop.call_later(max(seconds, 0) + delay, self._on_alarm))

    def _clear_alarm(self) -> None:
        self._timer_at = math.inf
        while self._timers:
            self._timers.pop().cancel()

    def _watch(self, events: dict[int, int]) -> None:
        if events == self._watched:
            return
        for descriptor in [old for old in self._watched if self._watched[old] != events.get(old)]:
            self._unwatch(descriptor)
        added = events.keys() - self._watched.keys()
        self._watched = events
        for descriptor in added:
            if events[descriptor] & select.POLLIN:
                self._loop.add_reader(descriptor, self._on_ready)
            if events[descriptor] & select.POLLOUT:
                self._loop.add_writer(descriptor, self._on_ready)

    def _unwatch(self, descriptor: int) -> None:
        if descriptor in self._watched:
            # In a forked child, it is closed already.
            with contextlib.suppress(OSError) if self._is_inherited() else contextlib.nullcontext():
                self._loop.remove_writer(descriptor)
            self._loop.remove_reader(descriptor)
            del self._watched[descriptor]

    def _release(self, descriptor: socket.socket) -> None:
        number = descriptor.fileno()
        # While its copy is open, a child would take the parent's socket out of their shared epoll set.
        if self._is_inherited():
            descriptor.close()
        self._unwatch(number)
        descriptor.close()
