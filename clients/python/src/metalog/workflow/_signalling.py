"""Sends a workflow a signal or a cancel that no sender's history has."""

import contextlib
from collections.abc import Awaitable
from typing import Any

from .. import request
from .._drawn_ids import drawn_id
from ..errors import IdReused, MetalogError
from ._entries import SIGNAL_PREFIX
from ._io import BlockingIo, Io, complete
from ._values import decode, encode, same


def check_event(event: str) -> str:
    if not isinstance(event, str):
        raise TypeError(f"an event's name must be a string, not {event!r}")
    return event


def send_once(io: Io, workflow: str, event: str, value: Any, key: str) -> bool | Awaitable[bool]:
    """As a step's function. An earlier call may have sent another value."""

    async def send() -> bool:
        try:
            return await send_signal(io, workflow, event, value, f"undo/{key}")
        except IdReused:
            return True

    return complete(send()) if isinstance(io, BlockingIo) else send()


async def send_signal(io: Io, workflow: str, event: str, value: Any, name: str | None) -> bool:
    id = SIGNAL_PREFIX + (drawn_id() if name is None or name == "" else name)
    data = encode({"event": check_event(event), "value": value})
    try:
        return await append_note(io, workflow, id, data)
    except IdReused:
        # Another language or release may have spelled the same JSON otherwise.
        with contextlib.suppress(ValueError, MetalogError):
            first = await io.call(request.by_id(workflow, id))
            if first and same(decode(first.data), decode(data)):
                return True
        raise


async def append_note(io: Io, workflow: str, id: str, data: bytes) -> bool:
    """False if it comes too late."""
    try:
        await io.call(request.append(workflow, data, id=id, hold="if_new"))
    except MetalogError as error:
        if error.code != "ended" and not is_repeat(error):
            raise
        return is_repeat(error)
    return True


def is_repeat(error: MetalogError) -> bool:
    """Whether an append was refused since a record that has gone had its ID."""
    return error.code == "trimmed" and not error.retry and error.outcome == "not_applied"
