"""The signals that no wait has taken. They outlast checkpoints, however many there are.

A checkpoint doesn't list them. It says where they begin, and which of the later signals are no longer among
them. That keeps the history from there on, so once most of that is dead, they are copied to its end.
"""

import heapq
import math
import re
from collections import deque
from collections.abc import Iterator
from itertools import chain

from ._entries import SIGNAL_PREFIX, Entry, forgotten, log
from ._signal_ids import SignalIds
from ._values import Content, decode, encode

COPY_PREFIX = "kept/"
_STORED_COPY = re.compile(r"(?:([0-9]+)/)?(kept/.*)", re.DOTALL)
_LISTED_SIGNALS = 100
_REPORTED_EVENTS = 10_000
_UNREADABLE = "(unreadable)"  # In place of an event, so that such a signal is listed too.
_MAX_NAME_BYTES = 80
_MAX_BACKLOG_BYTES = 128 << 10
_RECORD_OVERHEAD_BYTES = 100


class Inbox:
    def __init__(self, tag: str) -> None:
        self._tag = tag
        self._ids = SignalIds(tag, {})
        self._queues: dict[str, deque[Entry]] = {}
        # For each signal's number, in rising order: that of its newest copy, or else its own.
        self._places: dict[int, int] = {}
        self._live_bytes = 0
        # What the history has from the first place on: each record's number and size, each event's last
        # signal that was taken with its place, and the signals that were repeats.
        self._span: deque[tuple[int, int]] = deque()
        self._span_bytes = 0
        self._taken: dict[str, tuple[int, int]] = {}
        self._repeats: set[int] = set()
        self._to_report: dict[str, int] = {}  # Each event's last signal that was taken.
        self._reported: set[int] = set()

    def __len__(self) -> int:
        return len(self._places)

    def first(self, event: str) -> Entry | None:
        queue = self._queues.get(event)
        return queue[0] if queue else None

    def take(self, event: str) -> None:
        signal = self._queues[event].popleft()
        if not self._queues[event]:
            del self._queues[event]
        self._live_bytes -= _size_of(signal)
        self._note_taken(event, signal.seq, self._places.pop(signal.seq))
        if signal.seq in self._reported:
            self._to_report.pop(event, None)
        else:
            self._to_report[event] = signal.seq

    def report(self, may_fail: bool) -> Content:
        """The field by which the run's next record tells a forced end which signals have been taken."""
        taken = sorted(self._to_report.values())[-_REPORTED_EVENTS:]
        if not may_fail:
            self._to_report.clear()
        return {"taken": taken} if taken else {}

    def note_report(self, fields: Content) -> None:
        if isinstance(taken := fields.get("taken"), list):
            self._reported.update(it for it in taken if isinstance(it, int))

    def add(self, entry: Entry) -> None:
        """It is given each record of the round."""
        if entry.tag == self._tag and entry.id.startswith(SIGNAL_PREFIX):
            self._add_signal(entry)
        if self._places:
            self._weigh(entry)
            if entry.tag == self._tag and (signal := _copied(entry)) and signal.seq in self._places:
                self._places[signal.seq] = entry.seq

    def restore(self, saved: Content, entries: list[Entry]) -> None:
        """It is given what `checkpoint` gave, and each record from the first place up to the checkpoint."""
        backlog = saved.get("backlog", {})
        self._ids, self._repeats = SignalIds(self._tag, saved), set(backlog.get("repeats", ()))
        listed = set(saved.get("untaken", ()))  # Format 2 has this in place of a backlog.
        count, covers = backlog.get("count", len(listed)), saved.get("covers", math.inf)
        for entry in entries:
            self._weigh(entry)
        untaken: dict[int, tuple[str, Entry, int]] = {}
        # Earlier releases counted late copies, and may have released a signal that has no other.
        for counts_late in (False, True):
            for signal, place, is_late in _signals_among(self._tag, entries):
                if is_late != counts_late or place > covers or signal.seq in self._repeats:
                    continue
                if (event := signal.text("event")) is None:
                    event = _UNREADABLE
                first = max(backlog["oldest"], backlog["taken"].get(event, 0) + 1) if backlog else math.inf
                if signal.seq >= first or signal.seq in listed:
                    untaken.setdefault(signal.seq, (event, signal, place))
                else:
                    self._note_taken(event, signal.seq, place)
            if len(untaken) >= count:
                break
        if len(untaken) != count:
            raise forgotten(self._tag)
        for seq in sorted(untaken):
            self._enqueue(*untaken[seq])

    def copies(self) -> Iterator[tuple[str, bytes]]:
        """The records to append before a checkpoint, if any. Each byte of them frees more than one."""
        backlog = self._summary()
        if self._span_bytes > 2 * self._live_bytes or len(encode(backlog)) > _MAX_BACKLOG_BYTES:
            for signal in sorted(chain.from_iterable(self._queues.values())):
                name = _shortened(signal.id.removeprefix(SIGNAL_PREFIX))
                yield f"{COPY_PREFIX}{signal.seq}/{name}", signal.data

    def checkpoint(self) -> Content:
        """Its fields of a checkpoint that follows the last record. Afterwards it can serve the next round."""
        backlog, self._to_report, self._reported = self._summary(), {}, set()
        return self._ids.save() | ({"backlog": backlog} if backlog else {})

    def listing(self) -> Content:
        signals = [(it, event) for event, queue in self._queues.items() for it in queue]
        oldest = heapq.nsmallest(_LISTED_SIGNALS, signals)
        names = [
            {"id": it.id.removeprefix(SIGNAL_PREFIX), "event": _shortened(event)} for it, event in oldest
        ]
        return {"count": len(signals), "signals": names}

    def _summary(self) -> Content:
        if not self._places:
            self._span, self._span_bytes, self._taken, self._repeats = deque(), 0, {}, set()
            return {}
        first, oldest = min(self._places.values()), next(iter(self._places))
        while self._span[0][0] < first:
            self._span_bytes -= self._span.popleft()[1]
        self._taken = {event: it for event, it in self._taken.items() if it[0] > oldest and it[1] > first}
        self._repeats = {seq for seq in self._repeats if seq > first}
        taken = {event: seq for event, (seq, _) in self._taken.items()}
        return {
            "count": len(self),
            "first": first,
            "oldest": oldest,
            "taken": taken,
            "repeats": sorted(self._repeats),
        }

    def _add_signal(self, signal: Entry) -> None:
        # Anyone who may append could have written it, and it must not wedge the workflow.
        try:
            content = decode(signal.data)
            if not isinstance(content.get("event"), str):
                raise ValueError('it has no "event"')
        except ValueError as problem:
            log.warning("%r can't read the signal %r: %s", self._tag, signal.id, problem)
            content = {"event": _UNREADABLE}
        if self._ids.add(signal, content):
            self._enqueue(content["event"], signal, signal.seq)
        else:
            self._repeats.add(signal.seq)

    def _enqueue(self, event: str, signal: Entry, place: int) -> None:
        self._queues.setdefault(event, deque()).append(signal)
        self._places[signal.seq] = place
        self._live_bytes += _size_of(signal)

    def _note_taken(self, event: str, seq: int, place: int) -> None:
        last_seq, last_place = self._taken.get(event, (0, 0))
        self._taken[event] = max(seq, last_seq), max(place, last_place)

    def _weigh(self, entry: Entry) -> None:
        self._span.append((entry.seq, _size_of(entry)))
        self._span_bytes += _size_of(entry)


def _shortened(name: str) -> str:
    fits = len(name.encode(errors="replace")) <= _MAX_NAME_BYTES
    return name if fits else name[: _MAX_NAME_BYTES // 4 - 1] + "..."


def _signals_among(tag: str, entries: list[Entry]) -> Iterator[tuple[Entry, int, bool]]:
    """The signals and copies, newest first, each with its place and whether it is a late copy. That is one
    which a slow twin appended after its round had ended, so that no checkpoint has accounted for it."""
    round, covers = 0, 0
    for entry in reversed(entries):
        if entry.tag != tag:
            continue
        if entry.id.startswith(SIGNAL_PREFIX):
            yield entry, entry.seq, False
        elif checkpoint := entry.as_checkpoint(tag):
            round, covers = checkpoint["round"] - 1, checkpoint.get("covers", entry.seq)
        elif (copy := _STORED_COPY.fullmatch(entry.id)) and (signal := _copied(entry._replace(id=copy[2]))):
            yield signal, entry.seq, int(copy[1] or 0) != round or entry.seq > covers


def _copied(entry: Entry) -> Entry | None:
    """The signal, if this is a copy of one."""
    if not entry.id.startswith(COPY_PREFIX):
        return None
    seq, _, name = entry.id.removeprefix(COPY_PREFIX).partition("/")
    return entry._replace(seq=int(seq), id=SIGNAL_PREFIX + name) if seq.isdecimal() else None


def _size_of(entry: Entry) -> int:
    return len(entry.data) + _RECORD_OVERHEAD_BYTES
