"""A call of several requests, written once as a generator, for the blocking client and the asyncio one."""

import asyncio
import json
import time
from collections.abc import Generator
from typing import Any, TypeVar

from .async_client import AsyncClient
from .client import Client
from .errors import MetalogError
from .request import Request

T = TypeVar("T")

# It yields a request, and gets the result or the error. Or it yields the seconds of a pause.
Dialogue = Generator[Request[Any] | float, Any, T]

MAX_VALUE_BYTES = 64 << 10
_ENCODER = json.JSONEncoder(separators=(",", ":"), allow_nan=False, ensure_ascii=False)


def run(client: Client | AsyncClient, dialogue: Dialogue[Any]) -> Any:
    """Gives its result, or for an AsyncClient a coroutine that does."""
    if isinstance(client, AsyncClient):
        return _run_async(client, dialogue)
    result: Any = None
    while not isinstance(step := _advance(dialogue, result), StopIteration):
        try:
            if isinstance(step, Request):
                result = client.call(step)
            else:
                result = None
                time.sleep(step)
        except MetalogError as error:
            result = error
    return step.value


def json_of(what: str, value: Any) -> bytes:
    """Raises TypeError or ValueError for a value that wouldn't come back equal. A tuple becomes a list."""
    data = b"%d" % value if type(value) is int else _ENCODER.encode(value).encode()
    if len(data) > MAX_VALUE_BYTES:
        raise MetalogError("too_large", f"{what} has {len(data)} bytes; the limit is {MAX_VALUE_BYTES}")
    unchecked = [value] if b"{" in data else []
    while unchecked:
        part = unchecked.pop()
        if isinstance(part, dict):
            for key in part:
                if not isinstance(key, str):
                    raise TypeError(f"{what} must be JSON, whose keys are strings, not {key!r}")
            unchecked += part.values()
        elif isinstance(part, list | tuple):
            unchecked += part
    return data


async def _run_async(client: AsyncClient, dialogue: Dialogue[Any]) -> Any:
    result: Any = None
    while not isinstance(step := _advance(dialogue, result), StopIteration):
        try:
            result = await (client.call(step) if isinstance(step, Request) else asyncio.sleep(step))
        except MetalogError as error:
            result = error
    return step.value


def _advance(dialogue: Dialogue[Any], result: Any) -> Request[Any] | float | StopIteration:
    try:
        return dialogue.throw(result) if isinstance(result, MetalogError) else dialogue.send(result)
    except StopIteration as end:
        return end
