"""Drives a session on an asyncio event loop."""

import asyncio
import math
import time
from typing import Any, cast

from ._connection import Connection
from ._session import Session
from ._settings import SERVER_NAME, Settings
from .request import Request

# The engine starts on these while a long turn of the loop makes more.
_FLUSH_EVERY = 128


class LoopDriver:
    def __init__(self, settings: Settings, loop: asyncio.AbstractEventLoop) -> None:
        self.session = Session(settings, lambda connection: _Stream(self, connection))
        self.loop = loop
        self._unflushed = 0
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf

    def submit(self, request: Request[Any]) -> "asyncio.Future[Any]":
        future: asyncio.Future[Any] = asyncio.Future(loop=self.loop)
        self.session.now = time.monotonic()
        self.session.submit(request, future)
        self._unflushed += 1
        if self._unflushed == 1:
            self.loop.call_soon(self.settle)
        elif self._unflushed % _FLUSH_EVERY == 0:
            self.session.flush()
        return future

    def close(self) -> None:
        self.session.close()
        if self._timer:
            self._timer.cancel()

    def current_session(self) -> Session:
        self.session.now = time.monotonic()
        return self.session

    def settle(self) -> None:
        """Does what the session asks for after an event."""
        self._unflushed = 0
        self.session.flush()
        if self.session.alarm < self._timer_at:
            if self._timer:
                self._timer.cancel()
            self._timer_at = self.session.alarm
            self._timer = self.loop.call_later(self._timer_at - time.monotonic(), self._ring)

    def _ring(self) -> None:
        self._timer_at = math.inf
        self.current_session().tick()
        self.settle()


class _Stream(asyncio.Protocol):
    def __init__(self, driver: LoopDriver, connection: Connection) -> None:
        self._driver = driver
        self._connection = connection
        self._transport: asyncio.Transport | None = None
        self._connecting = driver.loop.create_task(self._connect())

    def write(self, data: bytes) -> None:
        if self._transport and not self._transport.is_closing():
            self._transport.write(data)

    def unsent_bytes(self) -> int:
        return self._transport.get_write_buffer_size() if self._transport else 0

    def close(self) -> None:
        self._connecting.cancel()
        if self._transport:
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self._connection.closed:
            self._transport.abort()
            return
        self._driver.current_session().on_established(self._connection)
        self._driver.settle()

    def data_received(self, data: bytes) -> None:
        self._driver.current_session().on_data(self._connection, data)
        self._driver.settle()

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self._driver.current_session().on_lost(self._connection, str(exc or "the peer closed it"))
        self._driver.settle()

    async def _connect(self) -> None:
        _, host, port, tls = self._connection.endpoint
        loop = self._driver.loop
        try:
            if port is None:
                await loop.create_unix_connection(lambda: self, host)
            else:
                name = SERVER_NAME if tls else None
                await loop.create_connection(lambda: self, host, port, ssl=tls, server_hostname=name)
        except (OSError, UnicodeError) as error:
            self.connection_lost(error)
