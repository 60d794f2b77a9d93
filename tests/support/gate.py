"""A proxy for the binary protocol, which holds chosen requests back while the others pass."""

import contextlib
import socket
import threading
import time
from collections.abc import Callable, Iterator

from watching import eventually

_NUMBER = slice(1, 9)
# An error's code, whether it is in doubt, and whether it allows a retry.
_FORBIDDEN, _UNAVAILABLE = b"\x08\0\0", b"\x0a\1\1"


class Gate:
    """`stops` gets each request, from its type on. It may be changed at any time."""

    def __init__(self, engine: str, stops: Callable[[bytes], bool] = lambda _: False) -> None:
        host, port = engine.rsplit(":", 1)
        self.stops = stops
        self.delay_of: Callable[[bytes], float] = lambda _: 0  # In seconds, for each message of the engine.
        self.passed: list[bytes] = []
        self._engine = host, int(port)
        self._held: list[tuple[socket.socket, bytes]] = []
        self._unanswered: set[tuple[socket.socket, bytes]] = set()
        self._clients: list[socket.socket] = []
        self._uplinks: list[socket.socket] = []
        self._lock = threading.Lock()
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.endpoint = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def held(self) -> int:
        return len(self._held)

    def await_answers(self) -> None:
        """Waits until the engine has answered each request that has been held."""
        eventually("they are answered", lambda: not self._unanswered)

    def await_held(self, count: int = 1) -> None:
        eventually("the gate holds a request", lambda: len(self._held) >= count)

    def open(self, stops: Callable[[bytes], bool] = lambda _: False) -> None:
        """Delivers what it has held, even if its client has gone, and then holds only what `stops`."""
        with self._lock:
            self.stops = stops
            while self._held:
                self._pass(*self._held.pop(0))

    def refuse_held(self) -> None:
        """Answers what it has held with `forbidden`, as an engine that has done nothing would."""
        with self._lock:
            while self._held:
                uplink, request = self._held.pop()
                self._answer(uplink, request, _FORBIDDEN)

    def strand_held(self, retry: bool) -> None:
        """Has the client retry what it has held, or give that up. Only that then waits for `open`."""
        with self._lock:
            self.stops = lambda _: False
            for uplink, request in self._held:
                self._answer(uplink, request, _UNAVAILABLE if retry else _FORBIDDEN)

    def tell(self, message: bytes) -> None:
        """Sends it on the newest connection, as if the engine had. That must have no answer on its way."""
        self._clients[-1].sendall(_framed(message))

    def close(self) -> None:
        for connection in self._listener, *self._clients, *self._uplinks:
            _end(connection)

    def _answer(self, uplink: socket.socket, request: bytes, error: bytes) -> None:
        self._clients[self._uplinks.index(uplink)].sendall(
            _framed(b"\x0a" + request[_NUMBER] + error + bytes(12))
        )

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client = self._listener.accept()[0]
                self._clients.append(client)
                uplink = socket.create_connection(self._engine)
                self._uplinks.append(uplink)
                for end in client, uplink:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                for work in self._pass_requests, self._pass_answers:
                    threading.Thread(target=work, args=(client, uplink), daemon=True).start()

    def _pass_requests(self, client: socket.socket, uplink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            for request in _messages(client):
                with self._lock:
                    if self.stops(request):
                        self._held.append((uplink, request))
                        self._unanswered.add((uplink, request[_NUMBER]))
                    else:
                        self._pass(uplink, request)

    def _pass(self, uplink: socket.socket, request: bytes) -> None:
        self.passed.append(request)
        uplink.sendall(_framed(request))

    def _pass_answers(self, client: socket.socket, uplink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            for answer in _messages(uplink):
                if delay := self.delay_of(answer):
                    time.sleep(delay)
                self._unanswered.discard((uplink, answer[_NUMBER]))
                with contextlib.suppress(OSError):
                    client.sendall(_framed(answer))
            client.shutdown(socket.SHUT_RDWR)


def _messages(connection: socket.socket) -> Iterator[bytes]:
    with connection.makefile("rb") as stream:
        while size := stream.read(4):
            yield stream.read(int.from_bytes(size, "little"))


def _framed(message: bytes) -> bytes:
    return len(message).to_bytes(4, "little") + message


def _end(connection: socket.socket) -> None:
    with connection, contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
