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
from typing import Any

from ._driver import FLUSH_EVERY, Driver
from ._settings import Settings
from .errors import client_closed
from .request import Request


class LoopDriver(Driver):
    def __init__(self, settings: Settings, loop: asyncio.AbstractEventLoop) -> None:
        super().__init__(settings)
        self._loop = loop
        self._unflushed = 0
        self._watched: dict[int, int] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf

    def submit(self, request: Request[Any]) -> "asyncio.Future[Any]":
        future: asyncio.Future[Any] = asyncio.Future(loop=self._loop)
        # Timeouts survive a stall, so a turn's calls can all go by the time of its first.
        if not self._unflushed or request.wait or self._pid != os.getpid():
            self._wake_for_call()
        self._session.submit(request, future)
        self._unflushed += 1
        if self._unflushed == 1:
            self._loop.call_soon(self._on_turn)
        elif self._unflushed % FLUSH_EVERY == 0:
            self._flush()
        return future

    def close(self) -> None:
        self._session.close(client_closed())
        if self._timer:
            self._timer.cancel()

    def _on_turn(self) -> None:
        self._unflushed = 0
        self._wake()
        self._settle()

    def _on_ready(self) -> None:
        self._wake()
        self._advance()
        self._settle()

    def _on_alarm(self) -> None:
        self._timer_at = math.inf
        self._wake()
        self._advance()
        self._session.tick()
        self._settle()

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
        if self._session.alarm < self._timer_at:
            if self._timer:
                self._timer.cancel()
            self._timer_at = self._session.alarm
            seconds = self._session.clock.real_time_of(self._timer_at) - time.monotonic()
            self._timer = self._loop.call_later(seconds, self._on_alarm)

    def _watch(self, events: dict[int, int]) -> None:
        if events == self._watched:
            return
        for descriptor in [old for old in self._watched if self._watched[old] != events.get(old)]:
            self._unwatch(descriptor)
        for descriptor in events.keys() - self._watched.keys():
            if events[descriptor] & select.POLLIN:
                self._loop.add_reader(descriptor, self._on_ready)
            if events[descriptor] & select.POLLOUT:
                self._loop.add_writer(descriptor, self._on_ready)
        self._watched = events

    def _unwatch(self, descriptor: int) -> None:
        if self._watched.pop(descriptor, None):
            with contextlib.suppress(OSError):  # In a forked child, it is closed already.
                self._loop.remove_writer(descriptor)
            self._loop.remove_reader(descriptor)

    def _release(self, descriptor: socket.socket) -> None:
        number = descriptor.fileno()
        # While its copy is open, a child would take the parent's socket out of their shared epoll set.
        if self._is_inherited():
            descriptor.close()
        self._unwatch(number)
        descriptor.close()
