"""Schedules, which start a workflow at each time of a cron expression. The engines do the work."""

import os
from collections.abc import AsyncIterator, Iterator, Mapping
from typing import Any, NamedTuple

from .. import request
from .._handover import copies_arguments
from ..async_client import AsyncClient
from ..client import Client
from ._io import AsyncIo, BlockingIo, Io, complete
from ._starting import spelled_labels
from ._values import Content, encode


class Schedule(NamedTuple):
    prefix: str
    cron: str
    time_zone: str
    input: Any
    labels: dict[str, str]
    fair_key: str | None
    catch_up: int | None
    paused: bool
    next: int | None
    """In Unix milliseconds. None while it is paused."""
    last: int | None
    """The last time for which it has started a workflow."""


def schedule(
    client: Client,
    prefix: str,
    cron: str,
    input: Any = None,
    *,
    time_zone: str = "UTC",
    labels: Mapping[str, str] | None = None,
    fair_key: str | None = None,
    catch_up: float | None = None,
) -> Schedule:
    """Adds or changes the schedule with this prefix. Each workflow's ID is the prefix and its time in UTC.

    After an outage it starts all that it has missed, or those of the last `catch_up` seconds.
    """
    return complete(
        _set(
            BlockingIo(client),
            input,
            labels,
            prefix=prefix,
            cron=cron,
            time_zone=time_zone,
            fair_key=fair_key,
            catch_up=catch_up,
        )
    )


@copies_arguments
async def schedule_async(
    client: AsyncClient,
    prefix: str,
    cron: str,
    input: Any = None,
    *,
    time_zone: str = "UTC",
    labels: Mapping[str, str] | None = None,
    fair_key: str | None = None,
    catch_up: float | None = None,
) -> Schedule:
    return await _set(
        AsyncIo(client),
        input,
        labels,
        prefix=prefix,
        cron=cron,
        time_zone=time_zone,
        fair_key=fair_key,
        catch_up=catch_up,
    )


def schedules(client: Client, prefix: str = "") -> Iterator[Schedule]:
    """Those whose prefix begins with this, in order."""
    io, page = BlockingIo(client), None
    while not page or page["cursor"]:
        page = complete(_page_after(io, prefix, page))
        yield from map(_schedule_of, page["schedules"])


async def schedules_async(client: AsyncClient, prefix: str = "") -> AsyncIterator[Schedule]:
    io, page = AsyncIo(client), None
    while not page or page["cursor"]:
        page = await _page_after(io, prefix, page)
        for row in page["schedules"]:
            yield _schedule_of(row)


def pause_schedule(client: Client, prefix: str) -> None:
    complete(_change(BlockingIo(client), "POST", "/pause", prefix=prefix))


async def pause_schedule_async(client: AsyncClient, prefix: str) -> None:
    await _change(AsyncIo(client), "POST", "/pause", prefix=prefix)


def resume_schedule(client: Client, prefix: str) -> None:
    """It skips the times of its pause."""
    complete(_change(BlockingIo(client), "POST", "/resume", prefix=prefix))


async def resume_schedule_async(client: AsyncClient, prefix: str) -> None:
    await _change(AsyncIo(client), "POST", "/resume", prefix=prefix)


def unschedule(client: Client, prefix: str) -> None:
    """The workflows that it has started go on."""
    complete(_change(BlockingIo(client), "DELETE", "", prefix=prefix))


async def unschedule_async(client: AsyncClient, prefix: str) -> None:
    await _change(AsyncIo(client), "DELETE", "", prefix=prefix)


async def _set(io: Io, input: Any, labels: Mapping[str, str] | None, **parameters: Any) -> Schedule:
    label = spelled_labels({} if labels is None else labels)
    return _schedule_of(await _change(io, "PUT", "", encode(input), label=label, **parameters))


async def _change(io: Io, method: str, action: str, body: bytes = b"", **parameters: object) -> Any:
    return await io.call(
        request.api(method, "/v1/schedules" + action, parameters, body, id=os.urandom(16).hex())
    )


async def _page_after(io: Io, prefix: str, page: Content | None) -> Any:
    cursor = page["cursor"] if page else None
    return await io.call(request.api("GET", "/v1/schedules", {"prefix": prefix or None, "cursor": cursor}))


def _schedule_of(row: Content) -> Schedule:
    return Schedule(*(row[field] for field in Schedule._fields))
