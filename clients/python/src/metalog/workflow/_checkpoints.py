"""Checkpoints divide a workflow's history into rounds, so that the earlier ones can go."""

from dataclasses import dataclass
from typing import Any

from .. import request
from ..errors import Trimmed
from ._entries import Entry
from ._io import Io


@dataclass(frozen=True)
class Checkpoint:
    """A workflow returns this to be called afresh with `state` as its input, and to drop its history."""

    state: Any


async def find_checkpoint(io: Io, tag: str) -> Entry | None:
    """The newest one. A twin may write another during a search, and release the one that it was near."""
    return await _search(io, tag) or await _search(io, tag)


async def _search(io: Io, tag: str) -> Entry | None:
    """A page that reaches a trimmed record fails whole, so pages shrink toward it."""
    upto, limit = None, 64
    while limit:
        read = request.read(tag, upto=upto, limit=limit, backward=True)
        read.paged = True
        try:
            page = await io.call(read)
        except Trimmed:
            limit //= 2
            continue
        for record in page.records:
            entry = Entry(record.seq, record.tag, record.id, record.time, record.data)
            if entry.as_checkpoint(tag):
                return entry
        upto, limit = page.next, min(2 * limit, 4096) if page.more else 0
    return None
