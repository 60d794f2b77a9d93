"""Replays the unfinished workflows against new code. It calls no step, and writes nothing."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

from ..async_client import AsyncClient
from ..client import Client
from ..errors import MetalogError, Trimmed
from . import _listing
from ._async_run import AsyncContext
from ._blocking_run import Context
from ._causes import summary_of
from ._errors import Replayed
from ._io import AsyncIo, BlockingIo, Io, complete
from ._recorder import Recorder
from ._rounds import Workflow, check_served_name, run_rounds

_AT_ONCE = 32


class Misfit(NamedTuple):
    id: str
    error: str


def check(
    client: Client, prefix: str, workflow: Callable[[Context, Any], Any], *, version: str | None = None
) -> list[Misfit]:
    """The unfinished workflows with this prefix, and any given version, that the function doesn't fit."""
    io, rows = BlockingIo(client), _listing.list(client, prefix, version=version)
    return [it for row in rows if (it := complete(misfit_of(io, row.id, _checked(workflow))))]


async def check_async(
    client: AsyncClient,
    prefix: str,
    workflow: Callable[[AsyncContext, Any], Awaitable[Any]],
    *,
    version: str | None = None,
) -> list[Misfit]:
    io, misfits = AsyncIo(client), []
    ids = [row.id async for row in _listing.list_async(client, prefix, version=version)]
    for first in range(0, len(ids), _AT_ONCE):
        checks = (misfit_of(io, id, _checked(workflow)) for id in ids[first : first + _AT_ONCE])
        misfits += await asyncio.gather(*checks)
    return [it for it in misfits if it]


def _checked(workflow: Workflow) -> Workflow:
    if not callable(workflow):
        raise TypeError(f"the workflow must be a function, not {workflow!r}")
    return workflow


async def misfit_of(io: Io, id: str, workflow: Workflow) -> Misfit | None:
    recorder = Recorder(io, id, is_dry=True)
    try:
        if await recorder.open_if_kept():
            check_served_name(recorder.history, workflow)
            await run_rounds(io, recorder, workflow)
    except Replayed as replayed:
        if events := replayed.missed_events:
            return Misfit(id, f"it has waited for {events[0]!r}, and this code doesn't get to that wait")
    except Trimmed:
        pass
    except Exception as error:
        if isinstance(error, MetalogError) and error.code not in ("invalid", "too_large"):
            raise
        return Misfit(id, summary_of(error))
    return None
