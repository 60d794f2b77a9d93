"""Gets a signal past a receiver of format 2 or 3, which drops every ID that its checkpoint lists.

A workflow whose ID is used again sends such IDs. So its signal goes twice in one batch. All receivers
drop the first, whose own ID keeps twins from sending it too, and take the second, whose ID is random.
"""

import contextlib
import os
from collections.abc import Awaitable, Callable

from .. import request
from ..errors import Conflict, MetalogError, Trimmed
from ..values import Appended, Entry
from ._checkpoints import find_checkpoint
from ._entries import SIGNAL_PREFIX
from ._io import Io
from ._signal_ids import RESENT, head_of
from ._values import decode, encode

_MAX_CONFLICTS = 4
_MAX_BYTES = 1_000_000  # Two of these fit in a batch.


async def send(
    io: Io, tag: str, entries: list[Entry], append: Callable[[list[Entry], int | None], Awaitable[Appended]]
) -> Appended:
    """Appends the entries, or only the first. `append` also takes a condition."""
    for _ in range(_MAX_CONFLICTS):
        last, heads = await _listed(io, tag)
        listed = [it for it in entries if head_of(tag, it.id or "") in heads and len(it.data) <= _MAX_BYTES]
        if not listed:
            break
        # A later checkpoint may no longer list it, and such a receiver would then take both.
        with contextlib.suppress(Conflict):
            return await append(_twice(entries[0]) if listed[0] is entries[0] else entries[:1], last)
    return await append(entries, None)


def _twice(signal: Entry) -> list[Entry]:
    assert isinstance(signal.data, bytes)
    marked = encode(decode(signal.data) | {RESENT: None})
    return [Entry(marked, signal.id, signal.also), Entry(signal.data, SIGNAL_PREFIX + os.urandom(16).hex())]


async def _listed(io: Io, tag: str) -> tuple[int, set[str]]:
    """The receiver's last record, and the IDs that its checkpoint lists, if the log may have freed any."""
    try:
        with contextlib.suppress(Trimmed):
            await io.call(request.read(tag, limit=1))
            return 0, set()
        last = await io.call(request.latest(tag))
        checkpoint = await find_checkpoint(io, tag)
    except MetalogError as error:
        if error.code not in ("forbidden", "trimmed"):
            raise
        return 0, set()
    heads = checkpoint.fields().get("signals") if checkpoint else None
    return (last.seq, set(map(str, heads))) if last and isinstance(heads, list) else (0, set())
