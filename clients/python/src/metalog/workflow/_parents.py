"""Whether to believe what a child's history says of its parent.

Whoever may start a workflow writes its input, and the handler may have wider rights than that client.
"""

from itertools import chain

from ..errors import MetalogError
from ._entries import START, key_of, log
from ._errors import HistoryMismatch
from ._reader import Reader
from ._values import Content

CHILD_PREFIX = "workflow/child/"
# Formats up to 3 didn't say in which round the parent was.
_SEARCHED_ROUNDS = 1 << 18


async def parent_of(reader: Reader) -> Content | None:
    """The `id` of the workflow that awaits this one, and the ID of the `note` that it wants."""
    history = reader.history
    if not (parent := history.start.get("parent")):
        return None
    is_sound = isinstance(parent, dict) and all(isinstance(parent.get(it), str) for it in ("id", "note"))
    if is_sound and parent["note"].startswith(CHILD_PREFIX) and await _has_started(reader, parent):
        return dict(parent)
    log.warning("%r names a parent that doesn't await it", history.tag)
    return None


async def _has_started(reader: Reader, parent: Content) -> bool:
    """Only a client that may append to the parent can have given the start that tag."""
    child = reader.history.tag
    if not reader.history.round:
        start = reader.history.get(START)
        return start is not None and parent["id"] in start.also
    # A checkpoint has released the start, but the parent keeps it for as long as it waits.
    parents = Reader(reader.io, parent["id"])
    try:
        start = parents.history.get(START, child) if await parents.open_if_kept() else None
        return start is not None and start.text("nonce") == parent["note"].removeprefix(CHILD_PREFIX)
    except MetalogError as error:
        if error.code in ("invalid", "too_large"):
            return False
        if error.code != "forbidden":
            raise
    except HistoryMismatch:
        pass
    return _is_note_of(child, parent)


def _is_note_of(child: str, parent: Content) -> bool:
    """Whether the note can stand for no other child's."""
    key = parent["note"].removeprefix(CHILD_PREFIX).partition("/")[0]
    rounds = chain([parent.get("round", 0)], range(_SEARCHED_ROUNDS))
    prefixes = (f"{round}/" if round and type(round) is int else "" for round in rounds)
    return any(key_of(parent["id"], f"{prefix}child/{child}") == key for prefix in prefixes)
