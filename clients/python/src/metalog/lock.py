"""A lock with a lease and a fencing number."""

import asyncio
import contextlib
import os
import threading
from collections.abc import Callable
from typing import Any, NamedTuple

from . import request
from ._dialogue import Dialogue, run
from ._naming import spelling_of
from .async_client import AsyncClient
from .client import Client
from .errors import MetalogError

_LONGEST_WAIT_SECONDS = 3600.0


class _Block(NamedTuple):
    owner: object  # The thread or task that entered it.
    fence: int
    stop_renewing: Callable[[], object]


class Lock:
    """`with lock as fence` waits for it, renews it meanwhile, and releases it. With an AsyncClient, use
    `async with`, and await each method.

    A holder that is frozen or cut off for `lease` seconds loses the lock without knowing. Each holder's fence
    is higher than all before it, so have the guarded resource refuse a lower one than it has seen.
    """

    def __init__(self, client: Client | AsyncClient, name: str, *, lease: float = 10) -> None:
        self._client = client
        self._name = spelling_of("a lock's name", name)
        self._lease = request.checked_seconds("lease", lease)
        self._blocks: list[_Block] = []  # Several are open only if a lease has ended within one.

    def __enter__(self) -> int:
        if isinstance(self._client, AsyncClient):
            raise TypeError("a lock of an AsyncClient needs `async with`")
        fence: int = self.acquire()
        ended = threading.Event()

        def keep() -> None:
            while not ended.wait(self._lease / 3) and run(self._client, self._try_to_renew(fence)):
                pass

        threading.Thread(target=keep, daemon=True).start()
        self._blocks.append(_Block(threading.current_thread(), fence, ended.set))
        return fence

    def __exit__(self, *_: object) -> None:
        with contextlib.suppress(MetalogError):  # The lease then ends by itself.
            self.release(self._leave_block(threading.current_thread()))

    async def __aenter__(self) -> int:
        if not isinstance(self._client, AsyncClient):
            raise TypeError("`async with` needs a lock of an AsyncClient")
        fence: int = await self.acquire()

        async def keep() -> None:
            while await asyncio.sleep(self._lease / 3, True) and await run(
                self._client, self._try_to_renew(fence)
            ):
                pass

        self._blocks.append(_Block(asyncio.current_task(), fence, asyncio.create_task(keep()).cancel))
        return fence

    async def __aexit__(self, *_: object) -> None:
        with contextlib.suppress(MetalogError):
            await self.release(self._leave_block(asyncio.current_task()))

    def acquire(self, *, wait: float | None = None, timeout: float | None = None) -> Any:
        """Returns the fence, or None if others have had the lock for `wait` seconds."""

        def dialogue() -> Dialogue[int | None]:
            id, parameters = os.urandom(16).hex(), {"name": self._name, "lease": self._lease}
            left = float("inf") if wait is None else request.checked_seconds("wait", wait)
            while True:
                part = min(left, _LONGEST_WAIT_SECONDS)
                answer = yield request.api(
                    "POST", "/v1/locks/acquire", parameters, id=id, wait=part, timeout=timeout
                )
                fence: int | None = answer["fence"]
                if fence or (left := left - part) <= 0:
                    return fence

        return run(self._client, dialogue())

    def renew(self, fence: int, *, timeout: float | None = None) -> Any:
        """Begins the lease anew. It fails with `Conflict` if the lock has been lost."""
        return run(self._client, self._post("renew", {"fence": fence, "lease": self._lease}, timeout))

    def release(self, fence: int, *, timeout: float | None = None) -> Any:
        """It does nothing if that holder has lost the lock."""
        return run(self._client, self._post("release", {"fence": fence}, timeout))

    def _post(self, verb: str, parameters: dict[str, object], timeout: float | None = None) -> Dialogue[None]:
        yield request.api("POST", f"/v1/locks/{verb}", {"name": self._name, **parameters}, timeout=timeout)

    def _try_to_renew(self, fence: int) -> Dialogue[bool]:
        """Whether it is worth doing again."""
        try:
            yield from self._post("renew", {"fence": fence, "lease": self._lease})
        except MetalogError as error:
            return error.retry
        return True

    def _leave_block(self, owner: object) -> int:
        """A block in a generator may be left by another thread or task than entered it."""
        own = (block for block in self._blocks[::-1] if block.owner is owner)
        block = next(own, self._blocks[0])
        self._blocks.remove(block)
        block.stop_renewing()
        return block.fence
