"""A workflow's records, as far as this run has read them. docs/formats/workflows.md describes them."""

import bisect
import hashlib
import logging
from collections import Counter, defaultdict
from typing import Any, NamedTuple

from ..errors import Trimmed
from ._errors import HistoryMismatch
from ._values import Content, decode

FORMAT = 2
SIGNAL_PREFIX = "signal/"
_REMEMBERED_SIGNALS = 10_000

_log = logging.getLogger("metalog.workflow")


def key_of(tag: str, id: str) -> str:
    """The same in every run, in both SDKs, and different for each (tag, id)."""
    home = tag.encode()
    return hashlib.sha256(bytes([len(home)]) + home + id.encode()).hexdigest()[:32]


def is_timer(id: str) -> bool:
    return id.startswith(("sleep/", "deadline/"))


def forgotten(tag: str) -> Trimmed:
    return Trimmed("trimmed", f"the history of {tag} was trimmed while it ran")


class Entry(NamedTuple):
    seq: int
    tag: str
    id: str
    time: int
    data: bytes

    def content(self) -> Content:
        try:
            return decode(self.data)
        except ValueError as problem:
            raise HistoryMismatch(f"the record {self.id!r} of {self.tag} is unreadable: {problem}") from None

    def due(self) -> float:
        """The log's time at which a timer ends. Format 1 has only the writer's own clock."""
        content = self.content()
        return float(self.time + content["ms"] if "ms" in content else content["value"])


class History:
    """Those of one round: from the start or from a checkpoint, up to the result or the next checkpoint."""

    def __init__(self, tag: str, checkpoint: Entry | None = None) -> None:
        self.tag = tag
        self.entries: list[Entry] = []
        self.last = 0  # The last record that carries the tag.
        self.time = 0  # The log has reached this time.
        # Records of other home tags are here too, if they carry this one, and may have the same IDs.
        self._by_id: dict[tuple[str, str], Entry] = {}
        self._events: defaultdict[str, list[Entry]] = defaultdict(list)
        self._open_timers: dict[str, float] = {}
        carried = checkpoint.content() if checkpoint else {}
        self.round: int = carried.get("round", 0)
        self._prefix = f"{self.round}/" if self.round else ""
        self._signals = dict.fromkeys(carried.get("signals", ()))  # Their digests, oldest first.
        self._untaken = set(carried.get("untaken", ()))
        self._began = checkpoint.seq if checkpoint else 0
        self.first: int = min(self._untaken, default=self._began)  # It needs no earlier record.
        if checkpoint:
            self._add_own(checkpoint._replace(id="input"))
            self.last, self.time = checkpoint.seq, checkpoint.time

    def has_ended(self) -> bool:
        return bool(self.get("result") or self.get("checkpoint"))

    def stored_id(self, id: str) -> str:
        """Rounds may use the same names, so the log has most IDs with their round."""
        return id if id == "result" or id.startswith(SIGNAL_PREFIX) else self._prefix + id

    def local_id(self, stored: str, seq: int) -> str:
        """Another round's record gets an ID that nothing asks for."""
        id = stored.removeprefix(self._prefix)
        return id if self.stored_id(id) == stored else f"stale/{seq}"

    def key_of(self, id: str) -> str:
        return key_of(self.tag, self._prefix + id)

    def checkpoint(self, state: Any, taken: Counter[str]) -> Content:
        """What begins the next round, if it follows the last record. `taken` counts each event's waits."""
        start = self.get("input")
        name = start and start.content().get("name")
        untaken = sorted(it.seq for event, events in self._events.items() for it in events[taken[event] :])
        return {
            "value": state,
            "workflow_format": FORMAT,
            "round": self.round + 1,
            "untaken": untaken,
            "signals": list(self._signals)[-_REMEMBERED_SIGNALS:],
        } | ({"name": name} if name else {})

    def get(self, id: str, tag: str | None = None) -> Entry | None:
        return self._by_id.get((tag or self.tag, id))

    def event(self, name: str, index: int) -> Entry | None:
        events = self._events[name]
        return events[index] if index < len(events) else None

    def first_past(self, timer: Entry, due: float) -> Entry | None:
        """The first record after the timer's own that shows the log's time to be past `due`."""
        index = bisect.bisect_left(self.entries, True, key=lambda it: it.seq > timer.seq and it.time > due)
        return self.entries[index] if index < len(self.entries) else None

    def needs_times(self) -> bool:
        """Whether the time of the next record could decide if a timer has ended."""
        self._open_timers = {id: due for id, due in self._open_timers.items() if due >= self.time}
        return bool(self._open_timers)

    def add(self, entry: Entry) -> None:
        if entry.seq <= self._began:
            if entry.seq in self._untaken:
                self._add_event(entry)
            return
        if entry.id.startswith(SIGNAL_PREFIX) or entry.tag != self.tag:
            # A trim ends the protection of an ID, so the log may have a signal twice. It counts once.
            self._by_id.setdefault((entry.tag, entry.id), entry)
            if entry.tag == self.tag and (digest := key_of(self.tag, entry.id)[:16]) not in self._signals:
                self._signals[digest] = None
                self._add_event(entry)
        else:
            self._add_own(entry)
        self.entries.append(entry)
        self.last, self.time = entry.seq, entry.time

    def _add_event(self, entry: Entry) -> None:
        # Anyone who may append could have written it, and it must not wedge the workflow.
        try:
            name = decode(entry.data).get("event")
            if not isinstance(name, str):
                raise ValueError('it has no "event"')
        except ValueError as problem:
            _log.warning("%r ignores the record %r: %s", self.tag, entry.id, problem)
        else:
            self._events[name].append(entry)

    def _add_own(self, entry: Entry) -> None:
        if self.get(entry.id):
            raise forgotten(self.tag)
        if b'"workflow_format"' in entry.data and entry.content().get("workflow_format", 0) > FORMAT:
            raise HistoryMismatch(f"the history of {self.tag} needs a newer release of the SDK")
        self._by_id[self.tag, entry.id] = entry
        if is_timer(entry.id):
            self._open_timers[entry.id] = entry.due()
        elif entry.id.startswith("wait/"):
            self._open_timers.pop("deadline/" + entry.id.removeprefix("wait/"), None)
