"""Starts a workflow for the cluster to call, from outside or from another workflow."""

import contextlib
from collections.abc import Sequence
from typing import Any

from .. import request
from ..errors import Conflict, IdReused, Trimmed
from ..values import Entry
from ._entries import FORMAT, START
from ._io import Io
from ._values import Content, encode


def start_records(input: Any, nonce: str, also: Sequence[str] = (), **fields: Content) -> list[Entry]:
    """The nonce tells a repeat of this start from another's."""
    first = encode({"value": input, "workflow_format": FORMAT} | fields)
    return [Entry(first, "input"), Entry(encode({"nonce": nonce}), START, also)]


async def append_start(io: Io, workflow: str, records: list[Entry]) -> bool:
    """False if the workflow had begun. Its input may be trimmed, and no longer guard its ID."""
    last = 0
    while True:
        try:
            await io.call(request.append_batch(workflow, records, if_last=last, hold=True))
            return True
        except IdReused:
            return False
        except (Conflict, Trimmed) as refusal:
            if await may_have_input(io, workflow):
                return False
            if isinstance(refusal, Trimmed):
                raise
            last = refusal.seq


async def may_have_input(io: Io, tag: str) -> bool:
    """Whether the tag has an input, or has lost records among which one may have been."""
    try:
        record = await io.call(request.by_id(tag, "input"))
    except Trimmed:
        return True
    return record is not None


async def adopt(io: Io, workflow: str) -> None:
    """Hands a workflow that has begun to the cluster, unless it has been, has ended, or has lost records."""
    with contextlib.suppress(IdReused, Trimmed):
        start = await io.call(request.by_id(workflow, START))
        while not start and (last := await io.call(request.latest(workflow))):
            if await io.call(request.by_id(workflow, "result")):
                return
            with contextlib.suppress(Conflict):
                await io.call(request.append(workflow, b"{}", id=START, if_last=last.seq, hold=True))
                return
