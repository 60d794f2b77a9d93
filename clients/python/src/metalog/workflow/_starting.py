"""Starts a workflow for the cluster to call, from outside or from another workflow."""

from collections.abc import Sequence
from typing import Any

from .. import request
from ..errors import Conflict, IdReused, Trimmed
from ..values import Entry
from ._history import FORMAT, START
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
        except Conflict as conflict:
            last = conflict.seq
        try:
            if await io.call(request.by_id(workflow, "input")):
                return False
        except Trimmed:
            return False
