"""Drives a session on the calling thread, with non-blocking sockets and poll."""

import errno
import os
import select
import socket
import ssl
import time
from collections import deque
from collections.abc import Iterable
from typing import Any

from ._connection import Connection
from ._session import Session
from ._settings import SERVER_NAME, Endpoint, Settings
from .errors import MetalogError
from .request import Request

_CHUNK_BYTES = 120 << 10  # Below the size at which malloc maps fresh pages for each read.
_WINDOW = 1024  # How many of one `gather`'s requests are in flight.
_FLUSH_EVERY = 128
_IDLE_SECONDS = 0.01
_LONGEST_SLEEP_SECONDS = 0.5
_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


class _Slot:
    """One request's result or error."""

    __slots__ = ("_driver", "value")

    def __init__(self, driver: "BlockingDriver") -> None:
        self._driver = driver
        self.value: Any = None

    def done(self) -> bool:
        return False

    def set_result(self, result: Any) -> None:
        self.value = result
        self._driver.unanswered -= 1

    def set_exception(self, error: MetalogError) -> None:
        self.set_result(error)


class BlockingDriver:
    """For one thread at a time. After an exception it can only be closed."""

    def __init__(self, settings: Settings) -> None:
        self.unanswered = 0
        self.stopping = False  # Another thread may set this.
        self._sockets: list[_Socket] = []
        self._session = Session(settings, self._connect)

    def run(self, requests: Iterable[Request[Any]]) -> list[Any]:
        session = self._session
        if time.monotonic() > session.now + _IDLE_SECONDS:
            # Notices what closed meanwhile, so that no outcome is put in doubt by a dead connection.
            self._poll(0)
        slots = []
        for request in requests:
            while self.unanswered >= _WINDOW or (self.unanswered and not session.has_room()):
                self._turn()
            slots.append(_Slot(self))
            self.unanswered += 1
            session.now = time.monotonic()
            session.submit(request, slots[-1])
            if len(slots) % _FLUSH_EVERY == 0:
                session.flush()
        while self.unanswered:
            self._turn()
        return [slot.value for slot in slots]

    def close(self) -> None:
        """Sends nothing, so a forked child may close its copies while the parent goes on."""
        for transport in self._sockets:
            transport.close()

    def _connect(self, connection: Connection) -> "_Socket":
        transport = _Socket(self._session, connection)
        self._sockets = [other for other in self._sockets if not other.connection.closed] + [transport]
        return transport

    def _turn(self) -> None:
        session = self._session
        if self.stopping:
            session.close()
            return
        session.flush()
        self._poll(min(max(session.alarm - time.monotonic(), 0), _LONGEST_SLEEP_SECONDS))
        if session.now >= session.alarm:
            session.tick()

    def _poll(self, seconds: float) -> None:
        poller = select.poll()
        watched = {}
        for transport in self._sockets:
            if transport.connection.closed:
                continue
            if transport.socket is None:
                self._session.now = time.monotonic()
                transport.advance()
                return
            watched[transport.socket.fileno()] = transport
            poller.register(transport.socket, transport.events())
        ready = poller.poll(seconds * 1000)
        self._session.now = time.monotonic()
        for descriptor, _ in ready:
            watched[descriptor].advance()


class _Socket:
    def __init__(self, session: Session, connection: Connection) -> None:
        self.connection = connection
        self.socket: socket.socket | None = None
        self._session = session
        self._addresses: deque[tuple[int, Any]] = deque()
        self._awaited = select.POLLOUT
        self._output: deque[memoryview] = deque()

    def write(self, data: bytes) -> None:
        self._output.append(memoryview(data))
        try:
            self._send()
        except OSError:
            return  # Poll reports it, after any answer that came before it.

    def unsent_bytes(self) -> int:
        return sum(map(len, self._output))

    def close(self) -> None:
        if self.socket:
            self.socket.close()

    def events(self) -> int:
        return self._awaited | select.POLLOUT if self._output else self._awaited

    def advance(self) -> None:
        try:
            if self.socket is None:
                self._addresses = _resolve(self.connection.endpoint)
                self._dial()
            elif not self.connection.established:
                self._establish(self.socket)
            else:
                self._receive(self.socket)
                self._send()
        except (OSError, UnicodeError) as error:
            self._session.on_lost(self.connection, str(error))

    def _dial(self) -> None:
        self.close()
        family, address = self._addresses.popleft()
        try:
            self.socket = socket.socket(family)
            self.socket.setblocking(False)
            if family != socket.AF_UNIX:
                self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            code = self.socket.connect_ex(address)
        except OSError as error:
            code = error.errno or errno.EINVAL
        if code not in (0, errno.EINPROGRESS):
            self._dial_next(code)

    def _dial_next(self, code: int) -> None:
        if not self._addresses:
            raise OSError(code, os.strerror(code))
        self._dial()

    def _establish(self, stream: socket.socket) -> None:
        if not isinstance(stream, ssl.SSLSocket):
            if code := stream.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                self._dial_next(code)
                return
            if tls := self.connection.endpoint.tls:
                stream = tls.wrap_socket(stream, server_hostname=SERVER_NAME, do_handshake_on_connect=False)
                self.socket = stream
        self._awaited = select.POLLIN
        try:
            if isinstance(stream, ssl.SSLSocket):
                stream.do_handshake()
        except ssl.SSLWantWriteError:
            self._awaited = select.POLLOUT
        except ssl.SSLWantReadError:
            return
        else:
            self._session.on_established(self.connection)

    def _receive(self, stream: socket.socket) -> None:
        # A chunk is larger than a TLS record, so nothing stays behind in OpenSSL, unseen by poll.
        try:
            data = stream.recv(_CHUNK_BYTES)
        except _WOULD_BLOCK:
            return
        if not data:
            raise ConnectionError("the peer closed it")
        self._session.on_data(self.connection, data)

    def _send(self) -> None:
        while self._output and self.socket and not self.connection.closed:
            try:
                sent = self.socket.send(self._output[0])
            except _WOULD_BLOCK:
                return
            rest = self._output.popleft()[sent:]
            if rest:
                self._output.appendleft(rest)


def _resolve(endpoint: Endpoint) -> deque[tuple[int, Any]]:
    if endpoint.port is None:
        return deque([(socket.AF_UNIX, endpoint.host)])
    found = socket.getaddrinfo(endpoint.host, endpoint.port, type=socket.SOCK_STREAM)
    return deque((family, address) for family, _, _, _, address in found)
