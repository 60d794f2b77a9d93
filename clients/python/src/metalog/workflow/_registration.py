"""Registering workflows' functions, and setting their steps' limits. It needs the admin right."""

import os
from typing import Any

from .. import request
from ..async_client import AsyncClient
from ..client import Client


def register(
    client: Client,
    prefix: str,
    url: str,
    *,
    concurrency: int | None = None,
    call_timeout: float | None = None,
) -> None:
    """Has the cluster call `url` for the workflows with this prefix. It replaces an earlier registration."""
    client.call(
        _change("PUT", "functions", prefix, url=url, concurrency=concurrency, call_timeout=call_timeout)
    )


async def register_async(
    client: AsyncClient,
    prefix: str,
    url: str,
    *,
    concurrency: int | None = None,
    call_timeout: float | None = None,
) -> None:
    await client.call(
        _change("PUT", "functions", prefix, url=url, concurrency=concurrency, call_timeout=call_timeout)
    )


def unregister(client: Client, prefix: str) -> None:
    """Its workflows wait until they have a function again."""
    client.call(_change("DELETE", "functions", prefix))


async def unregister_async(client: AsyncClient, prefix: str) -> None:
    await client.call(_change("DELETE", "functions", prefix))


def set_limit(
    client: Client, prefix: str, name: str, *, concurrency: int | None = None, per_second: float | None = None
) -> None:
    """Limits the steps with `limit=name` in the workflows with this prefix, and each `name/KEY` by itself."""
    client.call(_change("PUT", "limits", prefix, name=name, concurrency=concurrency, per_second=per_second))


async def set_limit_async(
    client: AsyncClient,
    prefix: str,
    name: str,
    *,
    concurrency: int | None = None,
    per_second: float | None = None,
) -> None:
    await client.call(
        _change("PUT", "limits", prefix, name=name, concurrency=concurrency, per_second=per_second)
    )


def remove_limit(client: Client, prefix: str, name: str) -> None:
    client.call(_change("DELETE", "limits", prefix, name=name))


async def remove_limit_async(client: AsyncClient, prefix: str, name: str) -> None:
    await client.call(_change("DELETE", "limits", prefix, name=name))


def _change(method: str, kind: str, prefix: str, **parameters: object) -> request.Request[Any]:
    if not isinstance(prefix, str):
        raise TypeError(f"the prefix must be a string, not {prefix!r}")
    return request.api(
        method, f"/v1/{kind}", parameters | {"prefix": prefix or None}, id=os.urandom(16).hex()
    )
