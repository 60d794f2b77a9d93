"""What a client sent and got back, and the files that keep it."""

import array
import dataclasses
import gzip
import operator
import pickle
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import metalog
from clocks import Moment

PREFIX = "bank/"
DEPOSITS = PREFIX + "deposit/"
OPENING_BALANCE = 100
TOMBSTONE_ID = "$erased"
REFUSALS = ("unavailable", "overloaded", "disk_full")
NEVER_ANSWERED = "never answered"  # The auditor's own error, once it has tried for minutes.
LAST_CALL = "last call"  # The ID of the auditor's look at the tail, where its readings end.

Entry = tuple[str, list[str], str]  # ID, further tags and data.


@dataclasses.dataclass(slots=True)
class Call:
    kind: str  # append, read, records, latest, by_id, by_seq, tail, release, erase or trim
    tag: str | None = None
    entries: list[Entry] = dataclasses.field(default_factory=list)
    if_last: int | None = None
    dated: bool = False  # Over HTTP it sends `since`: this one, or else the last that it was given.
    since: int = 0
    id: str = ""
    after: int = 0
    upto: int | None = None
    limit: int = 1000
    backward: bool = False
    wait: float = 0
    prefix: str = ""
    share: tuple[int, int] = (0, 1)
    batches: bool = False
    hold: bool = False
    release: bool = False
    before: int = 0  # A trim, a release or an erasure touches only the records below this.
    forget: bool = False
    window_s: float = 0  # A trim's: for so long the request IDs stay taken.
    timeout: float = 120
    deserves: str = ""  # The error that a bad request must get. It also selects the bad token.

    way: str = ""  # sdk (with retries and failover), once or http
    engine: str = ""  # The endpoint. With failover, the first of them.
    clock: str = ""
    start: float = 0
    end: float = 0

    error: str = ""
    outcome: str = ""
    retry: bool = False
    seq: int = 0  # Of an append or an error.
    duplicate: bool = False
    forgets_later: bool = False  # The trim is done, and its forgetting waits for the window.
    seen: list[int] = dataclasses.field(default_factory=list)
    marked: list[int] = dataclasses.field(default_factory=list)  # Those whose batch continues.
    erased: list[int] = dataclasses.field(default_factory=list)  # Those that are tombstones.
    digest: int = 0  # The sum for the records seen.
    snapshot: int | None = None  # The SDK's calls for one record don't name it.
    next: int = 0
    more: bool = False

    @property
    def began(self) -> Moment:
        return Moment(self.clock, self.start)

    @property
    def ended(self) -> Moment:
        return Moment(self.clock, self.end)

    @property
    def position(self) -> int:
        """How far the answer shows that the log had got."""
        if self.error:
            return self.seq - 1 if self.error == "trimmed" else self.seq
        if self.kind == "append":
            return self.seq + len(self.entries) - 1
        return max([self.snapshot or 0, self.before - 1, *self.seen])


as_row = operator.attrgetter(*(field.name for field in dataclasses.fields(Call)))


def digest(record: metalog.Record) -> int:
    fields = (record.seq, record.tag, record.id, sorted(record.also), record.time)
    return zlib.crc32(record.data, zlib.crc32(repr(fields).encode()))


def tombstone_of(record: metalog.Record) -> metalog.Record:
    return record._replace(id=TOMBSTONE_ID, data=b"")


def gain(account: str, record: metalog.Record) -> int:
    """A payment whose payer was erased can't be spent any more."""
    amount = int(record.data.partition(b" ")[0] or 0)
    return -amount if record.tag == account else amount


@dataclasses.dataclass
class Archive:
    """One reading of the whole log: the digest of record n at n - 1, and the bank's records in full."""

    digests: "array.array[int]" = dataclasses.field(default_factory=lambda: array.array("I"))
    records: list[metalog.Record] = dataclasses.field(default_factory=list)
    flaws: list[str] = dataclasses.field(default_factory=list)
    tombstones: set[int] = dataclasses.field(default_factory=set)
    time: int = 0

    def add(self, record: metalog.Record) -> None:
        if record.seq != len(self.digests) + 1 or record.time < self.time:
            self.flaws.append(f"{record} follows {len(self.digests)}, of time {self.time}")
        self.time = record.time
        if record.id == TOMBSTONE_ID:
            self.tombstones.add(record.seq)
        if record.tag.startswith(PREFIX):
            self.records.append(record)
        self.digests.append(digest(record))  # Last, since another thread takes this for the progress.


def save(path: Path, value: object) -> None:
    """Adds a value to the file."""
    with gzip.open(path, "ab", compresslevel=4) as file:
        file.write(pickle.dumps(value))


def load(path: Path) -> Iterator[Any]:
    with gzip.open(path) as file:
        while file.peek(1):
            yield pickle.load(file)
