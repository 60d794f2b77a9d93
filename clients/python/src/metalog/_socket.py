"""The I/O of one connection, none of which blocks: the name's lookup, dialling, TLS and the stream."""

import contextlib
import encodings.idna  # noqa: F401  The first lookup would import it, under a lock that a fork could inherit.
import errno
import ipaddress
import os
import select
import socket
import ssl
import threading
from collections import deque
from collections.abc import Callable
from typing import Any

from ._connection import Connection
from ._fork_delay import in_lookup, in_tls
from ._interruption import raise_if_interruption
from ._session import Session
from ._settings import SERVER_NAME

_CHUNK_BYTES = 120 << 10  # Below the size at which malloc maps fresh pages for each read.
_TLS_RECORD_BYTES = 16 << 10
_READS_IN_A_ROW = 16
_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


class Socket:
    def __init__(
        self, session: Session, connection: Connection, release: Callable[[socket.socket], None]
    ) -> None:
        """Does nothing until `advance`. `release` closes a socket that the driver may be watching."""
        self.connection = connection
        self.begun = False
        self._session = session
        self._release = release
        self._lookup: _Lookup | None = None
        self._addresses: deque[tuple[int, Any]] = deque()
        self._dials: list[socket.socket] = []
        self._dial_error = errno.EHOSTUNREACH
        self._stream: socket.socket | None = None
        self._awaited = select.POLLIN
        self._output: deque[memoryview] = deque()

    def write(self, data: bytes) -> None:
        self._output.append(memoryview(data))
        try:
            self._send()
        except OSError as error:  # `advance` reports it, after any answer that came before it.
            raise_if_interruption(error)

    def unsent_bytes(self) -> int:
        return sum(map(len, self._output))

    def is_looking_up(self) -> bool:
        return self._lookup is not None

    def dial_next(self) -> bool:
        while self._addresses:
            family, address = self._addresses.popleft()
            try:
                self._dials.append(_dial(family, address))
            except OSError as error:
                raise_if_interruption(error)
                self._dial_error = error.errno or errno.EINVAL
            else:
                return True
        return False

    def close(self) -> None:
        """Sends nothing, so a forked child may close its copies while the parent goes on."""
        self._stop_dialling()
        if self._stream:
            self._release(self._stream)
            self._stream = None

    def events(self) -> dict[int, int]:
        """What to wait for, by descriptor, before the next `advance`."""
        if self._stream:
            return {self._stream.fileno(): self._awaited | select.POLLOUT if self._output else self._awaited}
        if self._lookup:
            return {self._lookup.bell.fileno(): select.POLLIN}
        return {dial.fileno(): select.POLLOUT for dial in self._dials}

    def advance(self) -> None:
        """Does what can be done now. Nothing need be ready: a forked loop also hears its siblings' events."""
        try:
            if self._stream and self.connection.established:
                self._receive(self._stream)
                self._send()
            elif not self.connection.closed:
                self._establish()
        except (OSError, UnicodeError) as error:
            raise_if_interruption(error)
            self._session.on_lost(self.connection, str(error))

    def _establish(self) -> None:
        if not self.begun:
            self._begin()
        if self._lookup and self._lookup.ended:
            self._take_addresses(self._lookup.addresses())
            self._release(self._lookup.bell)
            self._lookup = None
            self._session.on_progress(self.connection)
        if not self._lookup and not self._stream:
            self._race()
        if self._stream and self._shake_hands(self._stream):
            self._session.on_established(self.connection)

    def _take_addresses(self, addresses: deque[tuple[int, Any]]) -> None:
        rotation, hosts = self.connection.rotation, [address[0] for _, address in addresses]
        if rotation.last_host in hosts:
            addresses.rotate(-hosts.index(rotation.last_host) - 1)
        rotation.has_others = len(hosts) > 1
        self._addresses = addresses

    def _begin(self) -> None:
        self.begun = True
        _, host, port, _ = self.connection.endpoint
        if port is None:
            self._addresses.append((socket.AF_UNIX, host))
        elif _is_numeric(host):
            self._addresses = _resolve(host, port)
        else:
            self._lookup = _Lookup(host, port)

    def _race(self) -> None:
        """Takes the first dial that has got through. One that has failed makes way for the next address."""
        if not self._dials:
            self.dial_next()
        for dial in list(self._dials):
            if code := dial.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                self._dial_error = code
                self._dials.remove(dial)
                self._release(dial)
                if self.dial_next():
                    self._session.on_progress(self.connection)
            elif _is_connected(dial):
                self._win(dial)
                return
        if not self._dials:
            raise OSError(self._dial_error, os.strerror(self._dial_error))

    def _win(self, dial: socket.socket) -> None:
        self._dials.remove(dial)
        self._stop_dialling()
        self._stream = dial
        if self.connection.rotation.has_others:
            self.connection.rotation.last_host = dial.getpeername()[0]
        if tls := self.connection.endpoint.tls:
            with in_tls:
                self._stream = tls.wrap_socket(
                    dial, server_hostname=SERVER_NAME, do_handshake_on_connect=False
                )
        self._session.on_progress(self.connection)

    def _stop_dialling(self) -> None:
        self._addresses.clear()
        while self._dials:
            self._release(self._dials.pop())
        if self._lookup:
            self._release(self._lookup.bell)
            self._lookup = None

    def _shake_hands(self, stream: socket.socket) -> bool:
        self._awaited = select.POLLIN
        try:
            if isinstance(stream, ssl.SSLSocket):
                with in_tls:
                    stream.do_handshake()
        except ssl.SSLWantWriteError:
            self._awaited = select.POLLOUT
            return False
        except ssl.SSLWantReadError:
            return False
        return True

    def _receive(self, stream: socket.socket) -> None:
        # A chunk is larger than a TLS record, so nothing stays behind in OpenSSL, unseen by poll.
        for _ in range(_READS_IN_A_ROW):
            try:
                data = stream.recv(_CHUNK_BYTES)
            except _WOULD_BLOCK as error:
                raise_if_interruption(error)
                return
            if not data:
                raise ConnectionError("the peer closed it")
            self._session.on_data(self.connection, data)
            if len(data) < _TLS_RECORD_BYTES or self.connection.closed:
                return

    def _send(self) -> None:
        while self._output and self._stream:
            try:
                sent = self._stream.send(self._output[0])
            except _WOULD_BLOCK as error:
                raise_if_interruption(error)
                return
            rest = self._output.popleft()[sent:]
            if rest:
                self._output.appendleft(rest)


class _Lookup:
    """getaddrinfo blocks and can't be interrupted, so it gets a thread, which rings `bell` at the end.

    An event loop's own threads wouldn't do: a forked child lacks them, and `asyncio.run` waits for them.
    """

    def __init__(self, host: str, port: int) -> None:
        self.ended = False
        self._found: deque[tuple[int, Any]] | Exception = deque()
        # A datagram raises no SIGPIPE if nobody listens any more.
        self.bell, ringer = socket.socketpair(type=socket.SOCK_DGRAM)
        self._thread = threading.Thread(target=self._run, args=(host, port, ringer), daemon=True)
        try:
            self._thread.start()
        except RuntimeError:  # The process is at its limit of threads, or is exiting.
            self._run(host, port, ringer)

    def addresses(self) -> deque[tuple[int, Any]]:
        # If C code forked while the thread awaited the interpreter's lock, the child would wait for it.
        if self._thread.is_alive():
            self._thread.join()
        if isinstance(self._found, Exception):
            raise OSError(str(self._found))
        return self._found

    def _run(self, host: str, port: int, ringer: socket.socket) -> None:
        with in_lookup:
            try:
                self._found = _resolve(host, port)
            except (OSError, UnicodeError) as error:
                self._found = error
            if threading.current_thread() is self._thread:
                in_lookup.last_until_exit()  # It takes the resolver's lock once more as it ends.
        self.ended = True
        with ringer, contextlib.suppress(OSError):
            ringer.send(b"!")


def _is_numeric(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError as error:
        raise_if_interruption(error)
        return False
    return True


def _resolve(host: str, port: int) -> deque[tuple[int, Any]]:
    found = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    return deque((family, address) for family, _, _, _, address in found)


def _dial(family: int, address: Any) -> socket.socket:
    with contextlib.ExitStack() as on_failure:
        dial = on_failure.enter_context(socket.socket(family))
        dial.setblocking(False)
        if family != socket.AF_UNIX:
            dial.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if (code := dial.connect_ex(address)) not in (0, errno.EINPROGRESS):
            raise OSError(code, os.strerror(code))
        on_failure.pop_all()
    return dial


def _is_connected(dial: socket.socket) -> bool:
    try:
        dial.getpeername()
    except OSError as error:
        raise_if_interruption(error)
        return False
    return True
