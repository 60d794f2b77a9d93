"""A workflow's records, as far as this run has read them. docs/formats/workflows.md describes them."""

import bisect
import contextlib
import hashlib
import logging
from collections import Counter, defaultdict, deque
from typing import Any, NamedTuple

from ..errors import Trimmed
from ._errors import Cancelled, HistoryMismatch
from ._values import Content, decode, encode

FORMAT = 2
SIGNAL_PREFIX = "signal/"
# The dispatcher reads the records that have these IDs, and the result.
NOTE_PREFIXES = (SIGNAL_PREFIX, "workflow/")
START = "workflow/start"
CANCEL = "workflow/cancel"
SUSPEND_PREFIX = "workflow/suspend/"
FAILURE_PREFIX = "workflow/failure/"
_TOMBSTONE_ID = "$erased"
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
        self.start: Content = {}  # The input's.
        self.cancel: Entry | None = None
        self.was_suspended = False
        self.has_ended = False
        # Records of other home tags are here too, if they carry this one, and may have the same IDs.
        self._by_id: dict[tuple[str, str], Entry] = {}
        self._events: defaultdict[str, list[Entry]] = defaultdict(list)
        self._open_timers: dict[str, float] = {}
        self._tombstones: dict[str, deque[Entry]] = {}  # By their home tag.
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
            if cancel := carried.get("cancel"):
                self.cancel = checkpoint._replace(seq=cancel["seq"], data=encode(cancel))

    def stored_id(self, id: str) -> str:
        """Rounds may use the same names, so the log has most IDs with their round."""
        return id if not self.round or id == "result" or id.startswith(NOTE_PREFIXES) else self._prefix + id

    def local_id(self, stored: str, seq: int) -> str:
        """Another round's record gets an ID that nothing asks for."""
        id = stored.removeprefix(self._prefix)
        return id if self.stored_id(id) == stored else f"stale/{seq}"

    def key_of(self, id: str) -> str:
        return key_of(self.tag, self._prefix + id)

    def checkpoint(self, state: Any, taken: Counter[str], knows_of_cancel: bool) -> Content:
        """What begins the next round, if it follows the last record. `taken` counts each event's waits."""
        untaken = sorted(it.seq for event, events in self._events.items() for it in events[taken[event] :])
        content = {
            "value": state,
            "workflow_format": FORMAT,
            "round": self.round + 1,
            "untaken": untaken,
            "signals": list(self._signals)[-_REMEMBERED_SIGNALS:],
        }
        if self.cancel and not knows_of_cancel:
            content["cancel"] = {"seq": self.cancel.seq, "reason": self._reason_to_cancel()}
        return content | {field: self.start[field] for field in ("name", "parent") if field in self.start}

    def cancellation(self) -> Content:
        """The outcome of an operation that the cancel ends."""
        reason = self._reason_to_cancel()
        message = f"{self.tag} was cancelled" + (f": {reason}" if reason else "")
        return {"error": message, "classes": [Cancelled.__name__], "cancelled": True}

    def get(self, id: str, tag: str | None = None) -> Entry | None:
        return self._by_id.get((tag or self.tag, id))

    def take_tombstone(self, tag: str) -> Entry | None:
        """Erasing another workflow takes the IDs of what this one has sent it, and leaves their order."""
        tombstones = self._tombstones.get(tag)
        return tombstones.popleft() if tombstones else None

    def knows_erased(self, tag: str) -> bool:
        return tag in self._tombstones

    def event(self, name: str, index: int) -> Entry | None:
        events = self._events[name]
        return events[index] if index < len(events) else None

    def first_past(self, timer: Entry, due: float) -> Entry | None:
        """The first record after the timer's own that shows the log's time to be past `due`."""
        index = bisect.bisect_left(self.entries, True, key=lambda it: it.seq > timer.seq and it.time > due)
        return self.entries[index] if index < len(self.entries) else None

    def needs_times(self) -> bool:
        """Whether the time of the next record could decide if a timer has ended."""
        if not self._open_timers:
            return False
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
            if entry.id == _TOMBSTONE_ID:
                self._tombstones.setdefault(entry.tag, deque()).append(entry)
            elif entry.tag == self.tag and (digest := key_of(self.tag, entry.id)[:16]) not in self._signals:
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

    def _reason_to_cancel(self) -> str:
        assert self.cancel
        with contextlib.suppress(ValueError):
            if isinstance(reason := decode(self.cancel.data).get("reason"), str):
                return reason
        return ""

    def _add_own(self, entry: Entry) -> None:
        id = entry.id
        if (self.tag, id) in self._by_id:
            if id == CANCEL:
                return
            raise forgotten(self.tag)
        if id == "input" or entry.data.find(b'"workflow_format"') >= 0:
            content = entry.content()
            if content.get("workflow_format", 0) > FORMAT:
                raise HistoryMismatch(f"the history of {self.tag} needs a newer release of the SDK")
            if id == "input":
                self.start = content
        self._by_id[self.tag, id] = entry
        if id.startswith("step/"):
            return
        if is_timer(id):
            self._open_timers[id] = entry.due()
        elif id.startswith("wait/"):
            self._open_timers.pop("deadline/" + id.removeprefix("wait/"), None)
        elif id.startswith(SUSPEND_PREFIX):
            self.was_suspended = True
        elif id in ("result", "checkpoint"):
            self.has_ended = True
        elif id == CANCEL:
            self.cancel = self.cancel or entry
