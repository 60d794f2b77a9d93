"""What has become of a workflow, by its records."""

import contextlib
from collections.abc import Mapping, Sequence
from types import MappingProxyType
from typing import Any, Literal, NamedTuple

from .. import request
from ..errors import Trimmed
from ._entries import FAILURE_PREFIX, NOTE_PREFIXES, SUSPEND_PREFIX
from ._errors import Cancelled, HistoryMismatch
from ._history import History
from ._io import Io
from ._reader import Reader
from ._starting import is_workflows, may_have_input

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


async def status_of(io: Io, workflow: str) -> Status | None:
    reader = Reader(io, workflow)
    await reader.open()
    return _fold(reader.history) if is_workflows(reader.history) else None


async def unfinished_page(io: Io, prefix: str, cursor: str) -> tuple[list[Status], str | None]:
    """A workflow holds its tag until it ends, so the held tags are the candidates."""
    page = await io.call(request.held(prefix, cursor=cursor))
    found: list[Status] = []

    async def look_at(tag: str) -> None:
        if not await may_have_input(io, tag):
            return
        with contextlib.suppress(Trimmed, HistoryMismatch):
            status = await status_of(io, tag)
            if status and status.state in ("running", "waiting", "retrying"):
                found.append(status)

    for first in range(0, len(page.tags), _READS_AT_ONCE):
        await io.all(look_at(held.tag) for held in page.tags[first : first + _READS_AT_ONCE])
    return found, page.cursor


def _fold(history: History) -> Status:
    own = [entry for entry in history.entries if entry.tag == history.tag]
    steps = [entry.id.removeprefix("step/") for entry in own if entry.id.startswith("step/")]
    status = Status(
        history.tag, "running", history.start.get("value"), steps, [], labels=history.start.get("labels", {})
    )
    if result := history.get("result"):
        if (record := history.get("untaken")) and "seen" in (known := record.fields()):
            later = history.inbox.listing(after=known["seen"], before=result.seq)
            status = status._replace(
                untaken=known["signals"] + later["signals"], untaken_count=known["count"] + later["count"]
            )
        content = result.content()
        if "error" not in content:
            return status._replace(state="completed", result=content.get("value"))
        cancelled = Cancelled.__name__ in content.get("classes", ())
        return status._replace(
            state="cancelled" if cancelled else "failed", error=content["error"], step=content.get("step")
        )
    notes = [entry for entry in own if entry.id.startswith(NOTE_PREFIXES)]
    # A suspension shows that a run has got past the failures before it.
    since = history.suspension.seq if history.suspension else 0
    if failures := [note for note in notes if note.id.startswith(FAILURE_PREFIX) and note.seq > since]:
        state: Any = "retrying" if failures[-1] is notes[-1] else "running"
        content = failures[-1].content()
        status = status._replace(state=state, error=content.get("error"), step=content.get("step"))
    if notes and notes[-1].id.startswith(SUSPEND_PREFIX):
        content = notes[-1].content()
        status = status._replace(
            state="waiting",
            events=content.get("events", []),
            until=content.get("until"),
            limit=content.get("limit"),
        )
    return status
