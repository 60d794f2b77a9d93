"""A session with its sockets and its clock. A subclass adds a way of waiting."""

import os
import socket
import time
import weakref
from functools import partial

from ._connection import Connection
from ._session import Session
from ._settings import Settings
from ._socket import Socket
from .errors import MetalogError

# The engine starts on this many requests while the caller makes more.
FLUSH_EVERY = 128
_IDLE_SECONDS = 0.01

# A WeakSet calls Python code when a driver is freed, and a signal handler's exception would be lost in that.
_drivers: "set[weakref.ref[Driver]]" = set()


class Driver:
    def __init__(self, settings: Settings, window: int) -> None:
        self._new_session = partial(Session, settings, window, self._connect)
        self._session = self._new_session()
        self._sockets: list[Socket] = []
        self._pid = os.getpid()
        _drivers.add(weakref.ref(self, _drivers.discard))

    def close_sockets(self) -> None:
        for transport in self._sockets:
            transport.close()

    def _start_over(self, error: MetalogError) -> None:
        """Fails what is pending, and leaves nothing of the session or its connections in use."""
        abandoned, self._session = self._session, self._new_session()
        sockets, self._sockets = self._sockets, []
        self._session.clock = abandoned.clock
        for transport in sockets:
            transport.close()
        abandoned.abandon(error)

    def _wake(self) -> None:
        """Must come first whenever other code has run, since that may have taken long, or forked.

        A child that used its parent's connection would get others' answers. A fork by C code, as in uWSGI,
        runs none of Python's hooks, so only the process ID tells.
        """
        if self._pid != os.getpid():
            self._start_over(
                MetalogError("unavailable", "the call began before a fork", "unknown", retry=True)
            )
            self._pid = os.getpid()
        self._session.clock.set(time.monotonic(), self._session.alarm)

    def _is_inherited(self) -> bool:
        return self._pid != os.getpid()

    def _wake_for_call(self) -> None:
        """Also notices what closed while nobody looked: a dead connection would put outcomes in doubt."""
        before = self._session.clock.real
        self._wake()
        if self._session.clock.real > before + _IDLE_SECONDS:
            self._advance()

    def _advance(self) -> None:
        for transport in self._sockets:
            transport.advance()

    def _flush(self) -> None:
        """Sends what is queued, and begins the connections that it needs."""
        self._session.flush()
        while self._sockets and not self._sockets[-1].begun:
            self._advance()
            self._sockets = self._open_sockets()
            self._session.flush()

    def _events(self) -> dict[int, int]:
        """What to wait for, by descriptor."""
        events = {}
        for transport in self._sockets:
            if transport.connection.is_awaited():
                events.update(transport.events())
        return events

    def _connect(self, connection: Connection) -> Socket:
        self._sockets = [*self._open_sockets(), Socket(self._session, connection, self._release)]
        return self._sockets[-1]

    def _open_sockets(self) -> list[Socket]:
        return [transport for transport in self._sockets if not transport.connection.closed]

    def _release(self, descriptor: socket.socket) -> None:
        descriptor.close()


def _leave_connections_to_parent() -> None:
    """A child that never calls would otherwise keep them open after the parent has closed them."""
    for driver in filter(None, [it() for it in list(_drivers)]):
        driver.close_sockets()


os.register_at_fork(after_in_child=_leave_connections_to_parent)
