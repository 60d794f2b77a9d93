"""A call of several requests, written once as a generator, for the blocking client and the asyncio one."""

import asyncio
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
