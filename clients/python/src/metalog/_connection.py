"""One connection to an engine, without I/O: its greeting, its framing, and whether it is alive."""

import math
from collections.abc import Iterator
from typing import Any, Protocol

from . import _wire
from ._settings import Endpoint
from .errors import MetalogError
from .request import Request

# Request numbers below those of operations.
PING, TRIAL = 1, 2
# Less than this crosses any usable link well within the silence limit.
_QUICK_BYTES = 4 << 10
_ASK_PROGRESS = _wire.REQUEST_HEAD.pack(_wire.REQUEST_HEAD_BYTES, _wire.ASK_PROGRESS, PING, 0)


class Waiter(Protocol):
    """Where an operation's result goes. An asyncio future is one. It is done early if it was cancelled."""

    def done(self) -> bool: ...
    def set_result(self, result: Any, /) -> None: ...
    def set_exception(self, error: MetalogError, /) -> None: ...


class Operation:
    __slots__ = (
        "connection",
        "deadline",
        "failures",
        "last_error",
        "may_apply",
        "number",
        "queued_at",
        "request",
        "sent_at",
        "size_bytes",
        "wait_until",
        "waiter",
    )

    def __init__(self, request: Request[Any], waiter: Waiter, deadline: float) -> None:
        self.request = request
        self.size_bytes = len(request.body)
        self.waiter = waiter
        self.deadline = deadline
        self.wait_until = 0.0  # In real time, unlike the others.
        self.queued_at = 0.0
        self.failures = 0
        self.last_error: MetalogError | None = None
        # Of its latest attempt:
        self.connection: Connection | None = None
        self.number = 0
        self.sent_at = 0.0
        self.may_apply = False  # It counts among the request's open attempts.


class Transport(Protocol):
    def write(self, data: bytes, /) -> None: ...
    def unsent_bytes(self) -> int: ...
    def is_looking_up(self) -> bool: ...
    def close(self) -> None: ...
    def dial_next(self) -> bool:
        """Dials the name's next address beside the earlier ones, if there is one."""


class Rotation:
    """What a name's dials remember. A paused engine's kernel still accepts connections, and would win every
    race. So each dial begins after the address that won the last."""

    def __init__(self) -> None:
        self.last_host = ""
        self.has_others = False


class Connection:
    transport: Transport

    def __init__(self, index: int, endpoint: Endpoint, rotation: Rotation) -> None:
        self.index = index
        self.endpoint = endpoint
        self.rotation = rotation
        # Until the connection is established, these are held back, so they can't have taken effect.
        self.operations: dict[int, Operation] = {}
        self.output: list[bytes] = []
        self.established = False
        self.welcomed = False
        self.life = 0  # Of its answers.
        self.resumed_seq = 0  # The mark that it began with.
        self.trimmed_before = 0  # As it has told.
        self.on_trial = False
        self.fails_trial = False
        self.closed = False
        self.answers_owed = 0
        self.silent_since = 0.0
        self.pinged_at = math.inf
        self._unsent_bytes = 0
        self._quick_bytes: float = _QUICK_BYTES
        self._input: list[bytes] = []
        self._missing_bytes = 0

    def is_awaited(self) -> bool:
        return self.answers_owed > 0 or bool(self.operations) or not self.welcomed

    def is_receiving(self) -> bool:
        """Whether part of a message has arrived."""
        return bool(self._input)

    def send(self, request: Request[Any], number: int, timeout: float, body: bytes) -> None:
        size = _wire.REQUEST_HEAD_BYTES + len(body)
        self._quick_bytes -= size
        if self._quick_bytes < 0:
            # On a slow link a ping waits behind the requests, so the engine is asked to say that they arrive.
            self._quick_bytes = math.inf
            self.output.append(_ASK_PROGRESS)
            self.answers_owed += 1
        self.output += _wire.REQUEST_HEAD.pack(size, request.kind, number, int(timeout * 1000) or 1), body
        self.answers_owed += 1

    def flush(self) -> None:
        if self.established and self.output:
            data = b"".join(self.output)
            self.output.clear()
            self.transport.write(data)

    def note_activity(self, now: float) -> None:
        self.silent_since = now
        self.pinged_at = math.inf

    def measure_backlog(self, now: float) -> int:
        """An engine that is taking a long request in is alive, though a ping waits behind that."""
        before, self._unsent_bytes = self._unsent_bytes, self.transport.unsent_bytes()
        if self._unsent_bytes < before:
            self.note_activity(now)
        return self._unsent_bytes

    def messages(self, data: bytes) -> Iterator[bytes]:
        """The messages that `data` completes, each from its type on."""
        if self._input:
            self._input.append(data)
            self._missing_bytes -= len(data)
            if self._missing_bytes > 0:
                return
            data = b"".join(self._input)
            self._input.clear()
        at, size, end = 0, 0, len(data)
        while at + 4 <= end:
            (size,) = _wire.U32.unpack_from(data, at)
            if not 0 < size <= _wire.MAX_MESSAGE_BYTES:
                raise ValueError("not a message's size")
            if at + 4 + size > end:
                break
            at += 4 + size
            yield data[at - size : at]
            size = 0
        if at < end:
            self._input.append(data[at:])
            self._missing_bytes = at + 4 + size - end
