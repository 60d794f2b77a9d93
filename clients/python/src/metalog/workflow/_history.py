"""A workflow's records, as far as this run has read them. docs/formats/workflows.md describes them."""

import bisect
import re
from typing import Any

from ._entries import (
    CANCEL,
    FORMAT,
    NEWEST_FORMAT,
    NOTE_PREFIXES,
    SIGNAL_PREFIX,
    START,
    SUSPEND_PREFIX,
    TOMBSTONE_ID,
    Entry,
    forgotten,
    is_timer,
    key_of,
)
from ._errors import Cancelled, HistoryMismatch
from ._inbox import Inbox
from ._values import Content, encode

_ROUND = re.compile(r"^[0-9]+/")


class History:
    """Those of one round: from the start or from a checkpoint, up to the result or the next checkpoint."""

    def __init__(self, tag: str, checkpoint: Entry | None = None, inbox: Inbox | None = None) -> None:
        """The run that has written the checkpoint passes its inbox on, and needn't read that again."""
        self.tag = tag
        self.entries: list[Entry] = []
        self.last = 0  # The last record that carries the tag.
        self.time = 0  # The log has reached this time.
        self.start: Content = {}  # The input's.
        self.cancel: Entry | None = None
        self.suspension: Entry | None = None  # The last.
        self.has_ended = False
        # Erasing another workflow takes the IDs of what this one has sent it, and leaves their order.
        self.tombstones: dict[str, list[Entry]] = {}  # By their home tag.
        self.lost_children: dict[str | None, int] = {}  # With the number of the note that says so.
        self.attempts: dict[str, list[Entry]] = {}  # The failed ones, by their step's key.
        # Records of other home tags are here too, if they carry this one, and may have the same IDs.
        self._by_id: dict[tuple[str, str], Entry] = {}
        self._open_timers: dict[str, float] = {}
        carried = checkpoint.content() if checkpoint else {}
        self.inbox = Inbox(tag, carried) if inbox is None else inbox
        self.round: int = carried.get("round", 0)
        self._prefix = f"{self.round}/" if self.round else ""
        self.round_field = f"round_{self.round}"  # It marks the signals that this round sends.
        self._began = checkpoint.seq if checkpoint else 0
        # It needs no earlier record.
        self.first: int = carried.get("backlog", {}).get("first") or min(
            carried.get("untaken", ()), default=self._began
        )
        if checkpoint:
            self._add_own(checkpoint._replace(id="input"))
            self.last, self.time = checkpoint.seq, checkpoint.time
            if cancel := carried.get("cancel"):
                self.cancel = checkpoint._replace(seq=cancel["seq"], data=encode(cancel))

    def stored_id(self, id: str) -> str:
        """Rounds may use the same names, so the log has most IDs with their round."""
        is_shared = not self.round or id in ("result", "untaken") or id.startswith(NOTE_PREFIXES)
        return id if is_shared else self._prefix + id

    def local_id(self, stored: str, seq: int) -> str:
        """Another round's record gets an ID that nothing asks for. The inbox asks for earlier copies."""
        if stored == TOMBSTONE_ID:
            raise forgotten(self.tag)
        if seq < self._began:
            return stored if stored.startswith(SIGNAL_PREFIX) else _ROUND.sub("", stored)
        id = stored.removeprefix(self._prefix)
        return id if self.stored_id(id) == stored else f"stale/{seq}"

    def key_of(self, id: str) -> str:
        return key_of(self.tag, self._prefix + id)

    def checkpoint(self, state: Any, knows_of_cancel: bool) -> Content:
        """What begins the next round, if it follows the last record."""
        content = {
            "value": state,
            "workflow_format": FORMAT,
            "round": self.round + 1,
        } | self.inbox.checkpoint()
        if self.cancel and not knows_of_cancel:
            content["cancel"] = {"seq": self.cancel.seq, "reason": self.cancel.text("reason") or ""}
        if self.get(START):
            content["started"] = True
        return content | {
            field: self.start[field] for field in ("name", "parent", "started") if field in self.start
        }

    def cancellation(self) -> Content:
        """The outcome of an operation that the cancel ends."""
        assert self.cancel
        reason = self.cancel.text("reason")
        message = f"{self.tag} was cancelled" + (f": {reason}" if reason else "")
        return {"error": message, "classes": [Cancelled.__name__], "cancelled": True}

    def get(self, id: str, tag: str | None = None) -> Entry | None:
        return self._by_id.get((tag or self.tag, id))

    def take_tombstone(self, tag: str, after: int) -> Entry | None:
        tombstones = self.tombstones.get(tag, [])
        index = bisect.bisect_right(tombstones, after, key=lambda it: it.seq)
        return tombstones.pop(index) if index < len(tombstones) else None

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

    def add(self, entry: Entry) -> Entry:
        """Gives the entry as the history has it: a refusal stands in for its signal."""
        if entry.seq <= self._began:
            self.inbox.restore(entry)
            if entry.seq == self._began:
                self.inbox.end_restoring()
            return entry
        self.inbox.add(entry)
        if entry.tag == self.tag and not entry.id.startswith(SIGNAL_PREFIX):
            self._add_own(entry)
            if entry.id.startswith("refused/"):
                refusal = entry.content()
                entry = entry._replace(tag=refusal["to"], id=refusal["id"])
        elif entry.id == TOMBSTONE_ID:
            self.tombstones.setdefault(entry.tag, []).append(entry)
        self._by_id.setdefault((entry.tag, entry.id), entry)
        self.entries.append(entry)
        self.last, self.time = entry.seq, entry.time
        return entry

    def _add_own(self, entry: Entry) -> None:
        id = entry.id
        if (self.tag, id) in self._by_id:
            if id == CANCEL:
                return
            raise forgotten(self.tag)
        if id == "input" or (entry.data.find(b'"workflow_format"') >= 0 and not id.startswith("kept/")):
            content = entry.content()
            if content.get("workflow_format", 0) > NEWEST_FORMAT:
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
            self.suspension = entry
        elif id in ("result", "checkpoint"):
            self.has_ended = True
        elif id == CANCEL:
            self.cancel = self.cancel or entry
        elif id.startswith("attempt/"):
            self.attempts.setdefault(id.split("/")[1], []).append(entry)
        elif id.startswith("workflow/lost/"):
            self.lost_children[entry.text("child")] = entry.seq
