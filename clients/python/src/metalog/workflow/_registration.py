"""Telling a running cluster which URL serves which workflows. It needs the admin right."""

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
    client.call(_change("PUT", prefix, url=url, concurrency=concurrency, call_timeout=call_timeout))


async def register_async(
    client: AsyncClient,
    prefix: str,
    url: str,
    *,
    concurrency: int | None = None,
    call_timeout: float | None = None,
) -> None:
    await client.call(_change("PUT", prefix, url=url, concurrency=concurrency, call_timeout=call_timeout))


def unregister(client: Client, prefix: str) -> None:
    """Its workflows wait until they have a function again."""
    client.call(_change("DELETE", prefix))


async def unregister_async(client: AsyncClient, prefix: str) -> None:
    await client.call(_change("DELETE", prefix))


def _change(method: str, prefix: str, **parameters: object) -> request.Request[Any]:
    if not isinstance(prefix, str):
        raise TypeError(f"the prefix must be a string, not {prefix!r}")
    return request.api(
        method, "/v1/functions", parameters | {"prefix": prefix or None}, id=os.urandom(16).hex()
    )
