"""The signals that no wait has taken. They outlast checkpoints, however many there are.

A checkpoint doesn't list them. It says where they begin, and which of the later signals are no longer among
them. That keeps the history from there on, so once most of that is dead, they are copied to its end.
"""

import heapq
import math
from collections import deque
from collections.abc import Iterator
from itertools import chain

from ._entries import NEWEST_FORMAT, SIGNAL_PREFIX, Entry, forgotten, key_of, log
from ._values import Content, decode, encode

COPY_PREFIX = "kept/"
_REMEMBERED_SIGNALS = 10_000
_LISTED_SIGNALS = 100
_UNREADABLE = "(unreadable)"  # In place of an event, so that such a signal is listed too.
_MAX_NAME_BYTES = 80
_MAX_BACKLOG_BYTES = 128 << 10
_RECORD_OVERHEAD_BYTES = 100


class Inbox:
    def __init__(self, tag: str, checkpoint: Content) -> None:
        self._tag = tag
        self._digests = dict.fromkeys(checkpoint.get("signals", ()))  # Of the IDs, oldest first.
        self._queues: dict[str, deque[Entry]] = {}
        # For each signal's number, in rising order: that of its newest copy, or else its own.
        self._places: dict[int, int] = {}
        self._live_bytes = 0
        # What the history has from the first place on: each record's number and size, each event's last
        # signal that was taken with its place, and the signals that were repeats.
        self._span: deque[tuple[int, int]] = deque()
        self._span_bytes = 0
        self._taken: dict[str, tuple[int, int]] = {}
        self._repeats: set[int] = set(checkpoint.get("backlog", {}).get("repeats", ()))
        # While it reads what precedes the checkpoint. Format 2 listed the signals.
        self._backlog: Content = checkpoint.get("backlog", {})
        self._listed = set(checkpoint.get("untaken", ()))
        self._restored: dict[int, tuple[str, Entry, int]] = {}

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

    def add(self, entry: Entry) -> None:
        """It is given each record of the round."""
        if entry.tag == self._tag and entry.id.startswith(SIGNAL_PREFIX):
            self._add_signal(entry)
        if self._places:
            self._weigh(entry)
            if entry.tag == self._tag and (signal := _copied(entry)) and signal.seq in self._places:
                self._places[signal.seq] = entry.seq

    def restore(self, entry: Entry) -> None:
        """It is given each record from the checkpoint's first place up to the checkpoint."""
        self._weigh(entry)
        signal = entry if entry.id.startswith(SIGNAL_PREFIX) else _copied(entry)
        if entry.tag != self._tag or not signal:
            return
        if (event := signal.text("event")) is None:
            event = _UNREADABLE
        if not self._backlog:
            is_untaken = signal.seq in self._listed
        else:
            last_taken = self._backlog["taken"].get(event, 0)
            is_untaken = signal.seq >= max(self._backlog["oldest"], last_taken + 1)
        if is_untaken and signal.seq not in self._repeats:
            self._restored[signal.seq] = event, signal, entry.seq
        elif signal.seq not in self._repeats:
            self._note_taken(event, signal.seq, entry.seq)

    def end_restoring(self) -> None:
        if len(self._restored) != self._backlog.get("count", len(self._listed)):
            raise forgotten(self._tag)
        for seq in sorted(self._restored):
            self._enqueue(*self._restored[seq])
        self._backlog, self._listed, self._restored = {}, set(), {}

    def copies(self) -> Iterator[tuple[str, bytes]]:
        """The records to append before a checkpoint, if any. Each byte of them frees more than one."""
        backlog = self._summary()
        if self._span_bytes > 2 * self._live_bytes or len(encode(backlog)) > _MAX_BACKLOG_BYTES:
            for signal in sorted(chain.from_iterable(self._queues.values())):
                name = _shortened(signal.id.removeprefix(SIGNAL_PREFIX))
                yield f"{COPY_PREFIX}{signal.seq}/{name}", signal.data

    def checkpoint(self) -> Content:
        """Its fields of a checkpoint that follows the last record. Afterwards it can serve the next round."""
        digests = list(self._digests)[-_REMEMBERED_SIGNALS:]
        self._digests = dict.fromkeys(digests)
        backlog = self._summary()
        return {"signals": digests} | (
            {"backlog": backlog, "workflow_format": NEWEST_FORMAT} if backlog else {}
        )

    def listing(self, after: int = 0, before: float = math.inf) -> Content:
        signals = [
            (it, event) for event, queue in self._queues.items() for it in queue if after < it.seq < before
        ]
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
        # A trim ends the protection of an ID, so the log may have a signal twice. It counts once.
        digest = key_of(self._tag, signal.id)[:16]
        if digest in self._digests:
            return self._repeats.add(signal.seq)
        self._digests[digest] = None
        # Anyone who may append could have written it, and it must not wedge the workflow.
        try:
            event = decode(signal.data).get("event")
            if not isinstance(event, str):
                raise ValueError('it has no "event"')
        except ValueError as problem:
            log.warning("%r can't read the signal %r: %s", self._tag, signal.id, problem)
            event = _UNREADABLE
        self._enqueue(event, signal, signal.seq)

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


def _copied(entry: Entry) -> Entry | None:
    """The signal, if this is a copy of one."""
    if not entry.id.startswith(COPY_PREFIX):
        return None
    seq, _, name = entry.id.removeprefix(COPY_PREFIX).partition("/")
    return entry._replace(seq=int(seq), id=SIGNAL_PREFIX + name) if seq.isdecimal() else None


def _size_of(entry: Entry) -> int:
    return len(entry.data) + _RECORD_OVERHEAD_BYTES
