"""What operations take and return."""

from collections.abc import Sequence
from typing import NamedTuple


class Record(NamedTuple):
    seq: int
    tag: str
    """The home tag."""
    id: str
    also: tuple[str, ...]
    time: int
    """Unix milliseconds, for information only."""
    data: bytes


class Page(NamedTuple):
    records: list[Record]
    upto: int
    """The snapshot."""
    next: int
    """The next page's `after`, or going backward its `upto`."""
    more: bool
    """Forward: the snapshot has more. Backward: it may have."""


class Appended(NamedTuple):
    seq: int
    """For a batch, the first record's."""
    duplicate: bool
    """The record was there already. An earlier attempt of this very call may have put it there."""


class Entry(NamedTuple):
    """One record of a batch."""

    data: bytes | str
    id: str | None = None
    also: Sequence[str] = ()
