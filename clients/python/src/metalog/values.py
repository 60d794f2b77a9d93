"""What operations take and return."""

from collections.abc import Sequence
from typing import Literal, NamedTuple

Hold = bool | Literal["if_new"]
"""Whether an append holds its tag. "if_new" holds it only if this is the tag's first record."""
Release = bool | Literal["workflow"]
"""Whether an append releases its tag. The workflows' own results say "workflow"."""


class Record(NamedTuple):
    seq: int
    tag: str
    """The home tag."""
    id: str
    also: tuple[str, ...]
    time: int
    """Unix milliseconds, for information only."""
    data: bytes

    @property
    def batch_continues(self) -> bool:
        """For a read with `batches`: a later record of that read is of the same atomic batch."""
        return isinstance(self, ContinuedRecord)


class ContinuedRecord(Record):
    """A further field would break programs that unpack a record."""

    __slots__ = ()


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


class HeldTag(NamedTuple):
    tag: str
    first: int
    """The oldest record that it keeps, or 0."""
    time: int
    """That record's."""
    records: int
    bytes: int
    """On one replica's disk."""


class HeldPage(NamedTuple):
    tags: list[HeldTag]
    cursor: str | None
    """For the next page. None after the last."""


class Position(NamedTuple):
    """A follower has handled the records up to `seq`. `lag` counts those that it hasn't, up to 10,000.

    `lag_seconds` is the age of the first. With `trimmed`, some are gone.
    """

    seq: int
    lag: int
    lag_seconds: float
    trimmed: bool
