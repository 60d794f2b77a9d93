"""Lets the machines of a run wait for each other and pool what they measured. Only data travels here."""

import json
import socket
import struct
import time
from dataclasses import dataclass
from typing import Any

_SIZE = struct.Struct("<Q")
_PATIENCE_S = 240
_CLOCK_SAMPLES = 12


@dataclass(frozen=True)
class Clock:
    """How a machine's clock compares with the chair's."""

    round_trip_s: float  # The median.
    behind_s: float
    error_s: float


def _send(peer: socket.socket, data: bytes) -> None:
    peer.sendall(_SIZE.pack(len(data)) + data)


def _read(peer: socket.socket, size_bytes: int) -> bytes:
    data = bytearray()
    while len(data) < size_bytes:
        piece = peer.recv(min(size_bytes - len(data), 1 << 20))
        if not piece:
            raise ConnectionError("another machine has left the run")
        data += piece
    return bytes(data)


def _receive(peer: socket.socket) -> bytes:
    return _read(peer, _SIZE.unpack(_read(peer, _SIZE.size))[0])


def _dial(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + _PATIENCE_S
    while True:
        try:
            return socket.create_connection((host, port), timeout=5)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


class Meeting:
    """The first host is the chair. Every machine must make the same calls, in the same order."""

    def __init__(self, hosts: list[str], own: str, port: int) -> None:
        self.is_chair = own == hosts[0]
        if self.is_chair:
            with socket.create_server(("", port), backlog=len(hosts)) as listener:
                listener.settimeout(_PATIENCE_S)
                self._peers = [listener.accept()[0] for _ in hosts[1:]]
        else:
            self._peers = [_dial(hosts[0], port)]
        for peer in self._peers:
            peer.settimeout(_PATIENCE_S)
            peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def close(self) -> None:
        """The others' next call fails."""
        for peer in self._peers:
            peer.close()

    def gather(self, data: bytes) -> list[bytes]:
        """The chair gets everyone's data, and the others nothing."""
        if self.is_chair:
            return [data, *map(_receive, self._peers)]
        _send(self._peers[0], data)
        return []

    def share(self, value: Any) -> list[Any]:
        """Everyone gets everyone's value, the chair's first."""
        values = b"[" + b",".join(self.gather(json.dumps(value).encode())) + b"]"
        if self.is_chair:
            for peer in self._peers:
                _send(peer, values)
        return list(json.loads(values if self.is_chair else _receive(self._peers[0])))

    def compare_clocks(self) -> Clock:
        if self.is_chair:
            for peer in self._peers:
                for _ in range(_CLOCK_SAMPLES):
                    _send(peer, repr(time.time()).encode())
                    _receive(peer)
            return Clock(0, 0, 0)
        chair = self._peers[0]
        samples = []
        _receive(chair)
        for _ in range(_CLOCK_SAMPLES - 1):
            before = time.time()
            _send(chair, b"")
            theirs = float(_receive(chair))
            after = time.time()
            samples.append((after - before, theirs - (before + after) / 2))
        _send(chair, b"")
        samples.sort()
        return Clock(
            round_trip_s=samples[len(samples) // 2][0], behind_s=samples[0][1], error_s=samples[0][0] / 2
        )
