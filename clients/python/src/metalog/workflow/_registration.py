"""Registering workflows' functions, and setting their steps' limits. It needs the admin right."""

import os
from typing import Any, Literal, NamedTuple

from .. import request
from .._naming import spelling_of
from ..async_client import AsyncClient
from ..client import Client


class Function(NamedTuple):
    prefix: str
    url: str
    state: Literal["configured", "registered", "overridden", "paused", "removed"]
    version: str | None
    """This and the rest are None unless its prefix has versions."""
    share: int | None
    workflows: int | None
    """The unfinished ones, if they could be counted."""


def register(
    client: Client,
    prefix: str,
    url: str,
    *,
    concurrency: int | None = None,
    call_timeout: float | None = None,
    version: str | None = None,
    share: int | None = None,
) -> None:
    """Has the cluster call `url` for the workflows with this prefix. It replaces an earlier registration.

    Each workflow stays with the `version` that begins it. A new one gets `share` percent of them, or all.
    """
    client.call(
        _change(
            "PUT",
            "functions",
            prefix,
            version,
            url=url,
            concurrency=concurrency,
            call_timeout=call_timeout,
            share=share,
        )
    )


async def register_async(
    client: AsyncClient,
    prefix: str,
    url: str,
    *,
    concurrency: int | None = None,
    call_timeout: float | None = None,
    version: str | None = None,
    share: int | None = None,
) -> None:
    await client.call(
        _change(
            "PUT",
            "functions",
            prefix,
            version,
            url=url,
            concurrency=concurrency,
            call_timeout=call_timeout,
            share=share,
        )
    )


def set_share(client: Client, prefix: str, version: str, share: int) -> None:
    """Gives that version so many percent of the new workflows. With 100 it becomes the current one."""
    client.call(_change("PUT", "functions", prefix, version, share=share))


async def set_share_async(client: AsyncClient, prefix: str, version: str, share: int) -> None:
    await client.call(_change("PUT", "functions", prefix, version, share=share))


def unregister(client: Client, prefix: str, *, version: str | None = None, force: bool = False) -> None:
    """Its workflows wait until they have a function again. A version that has any needs `force`."""
    client.call(_change("DELETE", "functions", prefix, version, force=force or None))


async def unregister_async(
    client: AsyncClient, prefix: str, *, version: str | None = None, force: bool = False
) -> None:
    await client.call(_change("DELETE", "functions", prefix, version, force=force or None))


def functions(client: Client) -> list[Function]:
    return _functions_in(client.call(request.api("GET", "/v1/functions")))


async def functions_async(client: AsyncClient) -> list[Function]:
    return _functions_in(await client.call(request.api("GET", "/v1/functions")))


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


def spelled_version(version: str | None) -> str | None:
    return None if version is None else spelling_of("a version", version)


def _functions_in(answer: Any) -> list[Function]:
    return [Function(*map(it.get, Function._fields)) for it in answer["functions"]]


def _change(
    method: str, kind: str, prefix: str, version: str | None = None, **parameters: object
) -> request.Request[Any]:
    if not isinstance(prefix, str):
        raise TypeError(f"the prefix must be a string, not {prefix!r}")
    return request.api(
        method,
        f"/v1/{kind}",
        parameters | {"prefix": prefix or None, "version": spelled_version(version)},
        id=os.urandom(16).hex(),
    )
