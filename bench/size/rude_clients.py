"""Clients that behave badly. They speak the wire format directly, since a real client wouldn't do this."""

import contextlib
import socket
import struct
import threading
import time
from collections.abc import Callable


def message(kind: int, body: bytes) -> bytes:
    return struct.pack("<IB", 1 + len(body), kind) + body


HELLO = message(1, b"MLOG" + struct.pack("<HI", 1, 0))


def read_request(tag: bytes, limit: int, wait_ms: int = 0) -> bytes:
    return message(5, struct.pack("<QIQ?I?IB", 1, 0, 0, False, limit, False, wait_ms, len(tag)) + tag + b"\0")


def append_request(number: int) -> bytes:
    name = b"%012x" % number
    record = struct.pack("<BBBI", len(name), len(name), 0, 256) + name + name + bytes(256)
    return message(3, struct.pack("<QI?I", 1, 0, False, len(record)) + record)


def pester(address: str, requests: Callable[[int], bytes], reads_answers: bool, seconds: float) -> None:
    """Sends requests as fast as the engine takes them. `requests` gets the count of its earlier calls."""
    host, port = address.rsplit(":", 1)
    end = time.monotonic() + seconds
    with socket.create_connection((host, int(port)), timeout=seconds) as connection:
        if reads_answers:
            threading.Thread(target=discard_answers, args=[connection], daemon=True).start()
        connection.sendall(HELLO)
        calls = 0
        with contextlib.suppress(OSError):
            while time.monotonic() < end:
                connection.settimeout(max(0.01, end - time.monotonic()))
                connection.sendall(requests(calls))
                calls += 1


def wait_and_leave(address: str, readers: int) -> None:
    """Each has a connection and a blocking read of its own, and all close at once."""
    host, port = address.rsplit(":", 1)
    with contextlib.ExitStack() as connections:
        for number in range(readers):
            connection = connections.enter_context(socket.create_connection((host, int(port))))
            connection.sendall(HELLO + read_request(b"idle/%d" % number, 1, 30_000))
        time.sleep(1)


def discard_answers(connection: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while connection.recv(1 << 20):
            pass


READS = read_request(b"nobody", 1) * 4000
SCANS = read_request(b"", 100_000) * 4000
APPENDS = b"".join(append_request(number | 0xABCD << 32) for number in range(4000))

# Whether each reads its answers, and what it sends.
KINDS: dict[str, tuple[bool, Callable[[int], bytes]]] = {
    "floods reads": (True, lambda _: READS),
    "floods appends": (True, lambda calls: APPENDS.replace(b"abcd0000", b"%08x" % calls)),
    "floods scans": (True, lambda _: SCANS),
    "never reads": (False, lambda _: SCANS),
}
