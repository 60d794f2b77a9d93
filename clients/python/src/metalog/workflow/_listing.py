"""Finding workflows, and repairing them. The engines do the work."""

import builtins
import json
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from typing import Literal, NamedTuple

from .. import request
from .._handover import copies_arguments
from .._naming import spelling_of
from ..async_client import AsyncClient
from ..client import Client
from ..errors import MetalogError, in_doubt
from ._io import AsyncIo, BlockingIo, Io, complete
from ._registration import spelled_version
from ._starting import spelled_labels

_PAGE_ROWS = 200
_State = Literal["running", "waiting", "retrying", "halted", "completed", "failed", "cancelled", "ended"]


class Row(NamedTuple):
    id: str
    state: Literal["running", "waiting", "retrying", "completed", "failed", "cancelled"]
    active: int
    """When it last did more than fail, in Unix milliseconds."""
    labels: dict[str, str]
    fair_key: str | None
    events: builtins.list[str]
    until: int | None
    error: str | None
    step: str | None
    """The one that raised that error."""
    halted: bool
    """Whether its code doesn't reach a step that may have had its effect."""
    limit: str | None
    """The one that it waits for."""
    restarted_as: str | None
    children: Sequence[str] = ()
    """The first of those that it waits for."""
    version: str | None = None


def list(
    client: Client,
    prefix: str = "",
    *,
    state: _State | None = None,
    labels: Mapping[str, str] | None = None,
    idle_for: float | None = None,
    version: str | None = None,
) -> Iterator[Row]:
    """By default those that haven't ended, mostly in the order of their IDs. Ended ones come newest first."""
    pages = _Pages(BlockingIo(client), "", prefix, state, labels, idle_for, version)
    while pages.has_more:
        yield from complete(pages.next())


async def list_async(
    client: AsyncClient,
    prefix: str = "",
    *,
    state: _State | None = None,
    labels: Mapping[str, str] | None = None,
    idle_for: float | None = None,
    version: str | None = None,
) -> AsyncIterator[Row]:
    pages = _Pages(AsyncIo(client), "", prefix, state, labels, idle_for, version)
    while pages.has_more:
        for row in await pages.next():
            yield row


def retry(client: Client, workflow: str, *, abandon_claims: bool = False) -> bool:
    """Has its function called now, whatever its backoff. False if it has ended.

    With `abandon_claims`, a halted workflow goes on without the steps that its code doesn't reach.
    """
    return complete(_retry(BlockingIo(client), workflow, abandon_claims))


async def retry_async(client: AsyncClient, workflow: str, *, abandon_claims: bool = False) -> bool:
    return await _retry(AsyncIo(client), workflow, abandon_claims)


def close_signals(client: Client, workflow: str) -> bool:
    """Has it refuse further signals, and keep those that it has. False if it has ended."""
    return complete(_close_signals(BlockingIo(client), workflow))


async def close_signals_async(client: AsyncClient, workflow: str) -> bool:
    return await _close_signals(AsyncIo(client), workflow)


def restart(
    client: Client,
    workflow: str,
    *,
    from_step: str | None = None,
    new_id: str | None = None,
    force: bool = False,
) -> str:
    """Continues a failed workflow from a step, as a new one, and returns that one's ID.

    Without `force`, it is refused if an effect could be repeated.
    """
    return complete(
        _restart(BlockingIo(client), id=workflow, from_step=from_step, new_id=new_id, force=force)
    )


async def restart_async(
    client: AsyncClient,
    workflow: str,
    *,
    from_step: str | None = None,
    new_id: str | None = None,
    force: bool = False,
) -> str:
    return await _restart(AsyncIo(client), id=workflow, from_step=from_step, new_id=new_id, force=force)


def retry_all(
    client: Client,
    prefix: str = "",
    *,
    abandon_claims: bool = False,
    dry_run: bool = False,
    state: _State | None = None,
    labels: Mapping[str, str] | None = None,
    idle_for: float | None = None,
    version: str | None = None,
) -> builtins.list[str]:
    """Retries those that `list` gives, and returns their IDs."""
    pages = _Pages(BlockingIo(client), "/retry-all", prefix, state, labels, idle_for, version)
    return complete(pages.act(abandon_claims=abandon_claims, dry_run=dry_run))


@copies_arguments
async def retry_all_async(
    client: AsyncClient,
    prefix: str = "",
    *,
    abandon_claims: bool = False,
    dry_run: bool = False,
    state: _State | None = None,
    labels: Mapping[str, str] | None = None,
    idle_for: float | None = None,
    version: str | None = None,
) -> builtins.list[str]:
    pages = _Pages(AsyncIo(client), "/retry-all", prefix, state, labels, idle_for, version)
    return await pages.act(abandon_claims=abandon_claims, dry_run=dry_run)


def cancel_all(
    client: Client,
    prefix: str = "",
    *,
    reason: str = "",
    stop_steps: bool = False,
    dry_run: bool = False,
    state: _State | None = None,
    labels: Mapping[str, str] | None = None,
    idle_for: float | None = None,
    version: str | None = None,
) -> builtins.list[str]:
    """Cancels those that `list` gives, and returns their IDs. It spares those that start meanwhile."""
    pages = _Pages(BlockingIo(client), "/cancel-all", prefix, state, labels, idle_for, version)
    return complete(pages.act(reason=reason or None, stop_steps=stop_steps or None, dry_run=dry_run))


@copies_arguments
async def cancel_all_async(
    client: AsyncClient,
    prefix: str = "",
    *,
    reason: str = "",
    stop_steps: bool = False,
    dry_run: bool = False,
    state: _State | None = None,
    labels: Mapping[str, str] | None = None,
    idle_for: float | None = None,
    version: str | None = None,
) -> builtins.list[str]:
    pages = _Pages(AsyncIo(client), "/cancel-all", prefix, state, labels, idle_for, version)
    return await pages.act(reason=reason or None, stop_steps=stop_steps or None, dry_run=dry_run)


def move_all(
    client: Client,
    prefix: str,
    *,
    to: str,
    dry_run: bool = False,
    state: _State | None = None,
    labels: Mapping[str, str] | None = None,
    idle_for: float | None = None,
    version: str | None = None,
) -> builtins.list[str]:
    """Has the version `to` of their function serve those that `list` gives, and returns their IDs."""
    pages = _Pages(BlockingIo(client), "/move-all", prefix, state, labels, idle_for, version)
    return complete(pages.act(to=spelled_version(to), dry_run=dry_run))


@copies_arguments
async def move_all_async(
    client: AsyncClient,
    prefix: str,
    *,
    to: str,
    dry_run: bool = False,
    state: _State | None = None,
    labels: Mapping[str, str] | None = None,
    idle_for: float | None = None,
    version: str | None = None,
) -> builtins.list[str]:
    pages = _Pages(AsyncIo(client), "/move-all", prefix, state, labels, idle_for, version)
    return await pages.act(to=spelled_version(to), dry_run=dry_run)


def move(client: Client, workflow: str, to: str) -> bool:
    """Has the version `to` serve it. False if it has that one, or isn't the cluster's to run."""
    return complete(_move(BlockingIo(client), workflow, to))


async def move_async(client: AsyncClient, workflow: str, to: str) -> bool:
    return await _move(AsyncIo(client), workflow, to)


async def _move(io: Io, workflow: str, to: str) -> bool:
    pages = _Pages(io, "/move-all", workflow, None, None, None, None)
    pages.body = json.dumps([workflow])
    return bool(await pages.act(to=spelled_version(to)))


async def _retry(io: Io, workflow: str, abandon_claims: bool) -> bool:
    call = request.api("POST", "/v1/workflows/retry", {"id": workflow, "abandon_claims": abandon_claims})
    return bool((await io.call(call))["retried"])


async def _close_signals(io: Io, workflow: str) -> bool:
    parameters = {"id": workflow, "upto": await io.call(request.tail())}
    return bool((await io.call(request.api("POST", "/v1/workflows/close-signals", parameters)))["closed"])


async def _restart(io: Io, from_step: str | None, **parameters: object) -> str:
    parameters["from_step"] = None if from_step is None else f"{from_step}"  # As the step's record has it.
    return str((await io.call(request.api("POST", "/v1/workflows/restart", parameters)))["id"])


class _Pages:
    def __init__(
        self,
        io: Io,
        action: str,
        prefix: str,
        state: _State | None,
        labels: Mapping[str, str] | None,
        idle_for: float | None,
        version: str | None,
    ) -> None:
        if not isinstance(prefix, str):
            raise TypeError(f"the prefix must be a string, not {prefix!r}")
        self.has_more = True
        self.body = ""
        self._io = io
        self._action = action
        self._parameters: dict[str, object] = {
            "prefix": prefix or None,
            "state": None if state is None else spelling_of("`state`", state),
            "label": spelled_labels({} if labels is None else labels),
            "idle_for": idle_for,
            "version": spelled_version(version),
            "limit": _PAGE_ROWS,
        }

    async def next(self) -> builtins.list[Row]:
        method = "POST" if self._action else "GET"
        page = await self._io.call(
            request.api(method, "/v1/workflows" + self._action, self._parameters, body=self.body)
        )
        self._parameters["cursor"] = page["cursor"]
        self.has_more = page["cursor"] is not None
        return [Row(*map(row.get, Row._fields)) for row in page["workflows"]]

    async def act(self, **options: object) -> builtins.list[str]:
        self._parameters |= options | {"upto": await self._io.call(request.tail())}
        ids: builtins.list[str] = []
        try:
            while self.has_more:
                ids += [row.id for row in await self.next()]
        except MetalogError as error:
            if ids and not options.get("dry_run"):
                raise in_doubt(error) from None
            raise
        return ids
