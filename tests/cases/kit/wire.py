"""A raw client of the binary protocol, as docs/formats/wire.md has it."""

import socket
import struct

ERRORS = dict(
    enumerate(
        [
            "invalid",
            "too_large",
            "conflict",
            "id_reused",
            "trimmed",
            "beyond_tail",
            "unauthenticated",
            "forbidden",
            "overloaded",
            "unavailable",
            "disk_full",
            "restored",
            "ended",
        ],
        1,
    )
)


def short(text):
    data = text.encode() if isinstance(text, str) else text
    return bytes([len(data)]) + data


def sized(data):
    return struct.pack("<I", len(data)) + data


def message(kind, body):
    return struct.pack("<IB", len(body) + 1, kind) + body


def request(kind, number, rest=b"", timeout_ms=0):
    return message(kind, struct.pack("<QI", number, timeout_ms) + rest)


def maybe(number):
    return b"\0" if number is None else struct.pack("<BQ", 1, number)


def read_body(tag="", after=0, upto=None, limit=1000, backward=False, wait_ms=0, id=""):
    return (
        struct.pack("<Q", after)
        + maybe(upto)
        + struct.pack("<I?I", limit, backward, wait_ms)
        + short(tag)
        + short(id)
    )


def record(tag, id, data, also=()):
    tag, id = tag.encode(), id.encode()
    return (
        struct.pack("<BBBI", len(tag), len(id), len(also), len(data))
        + tag
        + id
        + b"".join(map(short, also))
        + data
    )


class Wire:
    """A raw connection. `refusal` is the error that its hello got, if any."""

    def __init__(self, port, token="", timeout=10, receive_buffer=None):
        self.socket = socket.socket()
        if receive_buffer:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer)
        self.socket.settimeout(timeout)
        self.socket.connect(("127.0.0.1", port))
        self.socket.sendall(message(1, b"MLOG" + struct.pack("<H", 1) + sized(token.encode())))
        kind, body = self.take()
        self.refusal = self.error_in(body) if kind == 10 else None

    def exactly(self, size):
        data = bytearray()
        while len(data) < size:
            if not (part := self.socket.recv(size - len(data))):
                raise ConnectionError("closed")
            data += part
        return bytes(data)

    def take(self):
        data = self.exactly(struct.unpack("<I", self.exactly(4))[0])
        return data[0], data[1:]

    @staticmethod
    def error_in(body):
        return f"{ERRORS.get(body[8])}: {body[23:].decode(errors='replace')}"

    def ask(self, kind, rest=b"", timeout_ms=0):
        """Returns the answer's type and its body."""
        self.socket.sendall(request(kind, 1, rest, timeout_ms))
        return self.take()

    def close(self):
        self.socket.close()


def table_piece(as_of, rows):
    """A saved table of one piece, as saved_table.cc reads it. A row is (ID, state, start's number,
    packed parents).
    """
    this_piece = (1 << 64) - 1
    piece = struct.pack("<BQQQQ?", 2, as_of, this_piece, this_piece, 0, True)
    for id, state, started, parents in rows:
        piece += (
            short(id)
            + struct.pack("<BQIH", state, (1 << 48) - 1, started, 0)
            + maybe(None)
            + struct.pack("<H", 0)
            + sized(parents)
        )
    return piece
