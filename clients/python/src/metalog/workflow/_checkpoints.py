"""Checkpoints divide a workflow's history into rounds, so that the earlier ones can go."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

from .. import request
from .._cursor import Cursor
from ..errors import Trimmed
from ..values import Record
from ._entries import Entry
from ._io import Io


@dataclass(frozen=True)
class Checkpoint:
    """A workflow returns this to be called afresh with `state` as its input, and to drop its history."""

    state: Any


async def find_checkpoint(io: Io, tag: str) -> Entry | None:
    """The newest one. A twin may write another during a search, and release the one that it was near."""
    return await _search(io, tag) or await _search(io, tag)


async def may_have_checkpoint(io: Io, tag: str, after: int) -> bool:
    """Whether one has come since that record, or records have been lost among which one may have been."""
    cursor = Cursor(tag, after, page_size=10_000)
    try:
        while not cursor.done:
            page = await io.call(cursor.next_read())
            cursor.advance(page)
            if _checkpoint_among(page.records, tag):
                return True
    except Trimmed:
        return True
    return False


def _checkpoint_among(records: Iterable[Record], tag: str) -> Entry | None:
    entries = (Entry(it.seq, it.tag, it.id, it.time, it.data) for it in records)
    return next((entry for entry in entries if entry.as_checkpoint(tag)), None)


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
        if entry := _checkpoint_among(page.records, tag):
            return entry
        upto, limit = page.next, min(2 * limit, 4096) if page.more else 0
    return None
