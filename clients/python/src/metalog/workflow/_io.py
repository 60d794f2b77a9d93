"""Workflow logic is written once, as coroutines. With a blocking client they simply never suspend."""

import asyncio
import inspect
import time
from collections.abc import Coroutine, Iterable
from typing import Any, TypeVar, cast

from ..async_client import AsyncClient
from ..client import Client
from ..request import Request

T = TypeVar("T")


class BlockingIo:
    def __init__(self, client: Client) -> None:
        if not isinstance(client, Client):
            raise TypeError("this needs a Client: with an AsyncClient, use the function that ends in _async")
        self._client = client

    async def call(self, request: Request[T]) -> T:
        return self._client.call(request)

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    async def resolve(self, value: Any) -> Any:
        return value

    async def all(self, works: Iterable[Coroutine[Any, Any, Any]]) -> None:
        for work in works:
            await work


class AsyncIo:
    def __init__(self, client: AsyncClient) -> None:
        if not isinstance(client, AsyncClient):
            raise TypeError("this needs an AsyncClient")
        self._client = client

    def call(self, request: Request[T]) -> Coroutine[Any, Any, T]:
        return self._client.call(request)

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def resolve(self, value: Any) -> Any:
        return await value if inspect.isawaitable(value) else value

    async def all(self, works: Iterable[Coroutine[Any, Any, Any]]) -> None:
        """Does them at once. None is still under way when it raises."""
        for outcome in await asyncio.gather(*works, return_exceptions=True):
            if isinstance(outcome, BaseException):
                raise outcome


Io = BlockingIo | AsyncIo


def complete(coroutine: Coroutine[Any, Any, T]) -> T:
    """Runs a coroutine whose only I/O is a BlockingIo."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return cast(T, stop.value)
    raise AssertionError("a blocking workflow suspended")
