"""Judges what erasures may and must change. The auditor erases only what its first reading has seen."""

import collections
from collections.abc import Iterator

from calls import Call, digest, tombstone_of
from facts import Facts


class EraseChecker:
    def __init__(self, facts: Facts, calls: list[Call]) -> None:
        self.facts = facts
        self.by_tag: dict[str | None, list[Call]] = collections.defaultdict(list)
        for call in calls:
            if call.kind == "erase" and call.outcome != "not_applied":
                self.by_tag[call.tag].append(call)

    def covering(self, seq: int) -> list[Call]:
        record = self.facts.records.get(seq)
        return [it for it in self.by_tag.get(record.tag, ()) if seq < it.before] if record else []

    def may_be_erased(self, seq: int, call: Call | None) -> bool:
        """Whether the record can have lost its data before the call ended, or ever."""
        precedes = self.facts.clocks.precedes
        return any(not (call and precedes(call.ended, it.began)) for it in self.covering(seq))

    def is_erased(self, seq: int, call: Call) -> bool:
        """Whether the call must know that it has."""
        precedes = self.facts.clocks.precedes
        return any(not it.error and precedes(it.ended, call.began) for it in self.covering(seq))

    def digest(self, seq: int, erased: bool) -> int:
        record = self.facts.records.get(seq)
        return digest(tombstone_of(record)) if erased and record else self.facts.digests[seq - 1]

    def check_seen(self, call: Call, met: collections.Counter[str]) -> Iterator[str]:
        for seq in call.seen:
            if seq not in call.erased:
                if call.upto is None and self.is_erased(seq, call):
                    yield "an erasure holds"
            elif not self.may_be_erased(seq, call):
                yield "erased only by an erasure"
            elif self.facts.records[seq].tag == call.tag:
                yield "an erased tag reads as trimmed"
            else:
                met["a tombstone"] += 1

    def explains_append(self, call: Call) -> bool:
        """Only a retry of an erased record's append is told `trimmed` for that."""
        same_id = (seq for id, _, _ in call.entries for seq in self.facts.by_id[call.tag, id])
        return any(self.may_be_erased(seq, call) for seq in same_id)

    def explains_read(self, call: Call) -> bool:
        """The error names an erased record that the page would have had."""
        facts, seq = self.facts, call.seq - 1

        def is_own_erased(seq: int) -> bool:
            return self.may_be_erased(seq, call) and facts.records[seq].tag == call.tag

        if not (is_own_erased(seq) and call.after < seq <= (call.upto or seq)):
            return False
        if call.kind == "by_id":
            return facts.records[seq].id == call.id
        if call.kind == "latest" or call.backward:
            newer = facts.between(call.tag, seq, call.upto or facts.floor(call))
            return len(newer) < (1 if call.kind == "latest" else max(call.limit, 1))
        # A reader that goes on from there must skip nothing that it could have had.
        skipped = facts.between(call.tag, call.after, seq)
        return all(is_own_erased(it) or facts.may_lose(call.tag, it, call) for it in skipped)
