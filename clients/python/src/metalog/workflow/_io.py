"""Workflow logic is written once, as coroutines. With a blocking client they simply never suspend."""

import asyncio
import inspect
import time
import weakref
from collections.abc import Coroutine, Iterable
from typing import Any, Generic, Self, TypeVar, cast

from .._handover import SCALARS
from .._settings import Configured
from ..async_client import AsyncClient
from ..client import Client
from ..errors import Restored
from ..request import Request

T = TypeVar("T")
AnyClient = TypeVar("AnyClient", bound=Configured)

_successors: weakref.WeakKeyDictionary[Configured, Any] = weakref.WeakKeyDictionary()


class _Io(Generic[AnyClient]):
    """It serves one run, or one call from outside. A restore ends the client for good, since its user may
    have old numbers. But none are kept from one run to the next, so later ones use a successor."""

    def __init__(self, client: AnyClient) -> None:
        self._users = client
        self._client: AnyClient = client if client._closed else _successors.get(client, client)

    @property
    def client(self) -> AnyClient:
        return self._client

    @property
    def restored_at(self) -> int:
        return self._client._settings.mark.restored_at

    @property
    def cluster_name(self) -> int:
        return self._client._settings.mark.cluster_name

    def renewed(self) -> Self:
        return type(self)(self._users)

    def _on_restore(self) -> None:
        if _successors.get(self._users, self._users) is self._client:
            _successors[self._users] = self._client._successor()


class BlockingIo(_Io[Client]):
    def __init__(self, client: Client) -> None:
        if not isinstance(client, Client):
            raise TypeError("this needs a Client: with an AsyncClient, use the function that ends in _async")
        super().__init__(client)

    async def call(self, request: Request[T]) -> T:
        try:
            return self._client.call(request)
        except Restored:
            self._on_restore()
            raise

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    async def resolve(self, value: Any) -> Any:
        return value

    async def all(self, works: Iterable[Coroutine[Any, Any, Any]]) -> None:
        for work in works:
            await work


class AsyncIo(_Io[AsyncClient]):
    def __init__(self, client: AsyncClient) -> None:
        if not isinstance(client, AsyncClient):
            raise TypeError("this needs an AsyncClient")
        super().__init__(client)

    async def call(self, request: Request[T]) -> T:
        try:
            return await self._client.call(request)
        except Restored:
            self._on_restore()
            raise

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def resolve(self, value: Any) -> Any:
        return await value if is_awaitable(value) else value

    async def all(self, works: Iterable[Coroutine[Any, Any, Any]]) -> None:
        """Does them at once. None is still under way when it raises."""
        for outcome in await asyncio.gather(*works, return_exceptions=True):
            if isinstance(outcome, BaseException):
                raise outcome


Io = BlockingIo | AsyncIo


def is_awaitable(value: object) -> bool:
    return type(value) not in SCALARS and inspect.isawaitable(value)


def complete(coroutine: Coroutine[Any, Any, T]) -> T:
    """Runs a coroutine whose only I/O is a BlockingIo."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return cast(T, stop.value)
    raise AssertionError("a blocking workflow suspended")
