"""Short histories for the checker's tests. Each call begins after the last has ended, unless it is moved."""

from typing import Any

import metalog
from calls import PREFIX, Archive, Call, Entry, digest, tombstone_of
from check import Checker
from facts import Evidence

A, B = PREFIX + "a", PREFIX + "b"


class Story:
    def __init__(self) -> None:
        self.log = Archive()
        self.evidence = Evidence([], self.log, self.log, [], [])

    @property
    def tail(self) -> int:
        return len(self.log.digests)

    def call(self, kind: str, tag: str | None = None, **fields: Any) -> Call:
        start = len(self.evidence.calls) + 1
        usual: dict[str, Any] = {"clock": "here", "start": start, "end": start + 0.1, "way": "once"}
        if "error" in fields:
            usual["outcome"] = "not_applied"
        self.evidence.calls.append(call := Call(kind, tag, **usual | fields))
        return call

    def store(self, tag: str, entry: Entry) -> None:
        id, also, data = entry
        self.log.add(metalog.Record(self.tail + 1, tag, id, tuple(also), 0, data.encode()))

    def append(self, tag: str, also: str = "", id: str = "", data: str = "0", **fields: Any) -> Call:
        """Stores a record, whatever the caller is told."""
        entry = (id or f"id{self.tail + 1}", [also] if also else [], data)
        self.store(tag, entry)
        return self.call(
            "append", tag, entries=[entry], **{"seq": 0 if "error" in fields else self.tail} | fields
        )

    def attempt(self, tag: str, id: str = "unused", data: str = "0", **fields: Any) -> Call:
        """Stores nothing."""
        return self.call("append", tag, entries=[(id, [], data)], **fields)

    def read(self, tag: str | None, seen: list[int], kind: str = "read", **fields: Any) -> Call:
        snapshot = fields.get("upto", fields.get("snapshot", self.tail))
        erased = {seq: digest(tombstone_of(self.log.records[seq - 1])) for seq in fields.get("erased", ())}
        total = sum(erased.get(seq, self.log.digests[seq - 1]) for seq in seen)
        usual = {"seen": seen, "digest": total, "snapshot": snapshot, "next": snapshot}
        return self.call(kind, tag, **usual | fields)

    def trim(self, before: int, **fields: Any) -> Call:
        return self.call("trim", before=before, **fields)

    def erase(self, tag: str, **fields: Any) -> Call:
        return self.call("erase", tag, before=self.tail + 1, **fields)

    def trimmed(self, tag: str | None, before: int, kind: str = "read", **fields: Any) -> Call:
        return self.call(kind, tag, error="trimmed", seq=before, **fields)

    def breaches(self) -> set[str]:
        return {promise for promise, _ in Checker(self.evidence).breaches()}
