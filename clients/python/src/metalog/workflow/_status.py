"""What has become of a workflow, as the engine sums up its records."""

import contextlib
from collections.abc import Mapping, Sequence
from types import MappingProxyType
from typing import Any, Literal, NamedTuple

from .. import request
from ..errors import Trimmed
from ._io import Io
from ._starting import may_have_input

_READS_AT_ONCE = 64


class Status(NamedTuple):
    id: str
    state: Literal["running", "waiting", "retrying", "completed", "failed", "cancelled"]
    input: Any
    """After a checkpoint, its state."""
    steps: list[str]
    """The names of the recorded ones."""
    events: list[str]
    """Those that it is waiting for."""
    until: int | None = None
    """When its first timer ends, in Unix milliseconds by the log's clock."""
    error: str | None = None
    """Why it failed, or else why its last run did, if none has succeeded since."""
    result: Any = None
    untaken: Sequence[dict[str, str]] = ()
    """Once it has ended: the `id` and `event` of the oldest signals that it accepted and never took."""
    untaken_count: int = 0
    labels: Mapping[str, str] = MappingProxyType({})
    step: str | None = None
    """The one that raised the error."""
    limit: str | None = None
    """The one that it waits for."""
    children: Sequence[str] = ()
    """The first of those that it waits for."""
    cancelled: bool = False
    pending_steps: Sequence[str] = ()
    """They have been called and have no outcome, so a cancel waits for them."""
    signals_closed: bool = False
    version: str | None = None
    """That of the function which serves it."""


async def status_of(io: Io, workflow: str) -> Status | None:
    # The engine refuses an ID that has no records as it refuses a bad call.
    if not await io.call(request.latest(workflow or "")):
        return None
    shown = await io.call(request.api("GET", "/v1/workflows/show", {"id": workflow}))
    return None if shown["state"] == "unstarted" else Status(*map(shown.get, Status._fields))


async def unfinished_page(io: Io, prefix: str, cursor: str) -> tuple[list[Status], str | None]:
    """A workflow holds its tag until it ends, so the held tags are the candidates."""
    page = await io.call(request.held(prefix, cursor=cursor))
    found: list[Status] = []

    async def look_at(tag: str) -> None:
        if not await may_have_input(io, tag):
            return
        with contextlib.suppress(Trimmed):
            status = await status_of(io, tag)
            if status and status.state in ("running", "waiting", "retrying"):
                found.append(status)

    for first in range(0, len(page.tags), _READS_AT_ONCE):
        await io.all(look_at(held.tag) for held in page.tags[first : first + _READS_AT_ONCE])
    return found, page.cursor
