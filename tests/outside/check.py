"""Judges every call against the log as it was read, by the wording of docs/promises.md."""

import bisect
import collections
import dataclasses
import itertools
from collections.abc import Iterator, Sequence

import metalog
from bank import OPENING_BALANCE, Archive, gain
from calls import Call

Breaches = Iterator[tuple[str, object]]
REFUSALS = ("unavailable", "overloaded")


@dataclasses.dataclass
class Evidence:
    calls: list[Call]
    first: Archive
    second: Archive
    outages: list[tuple[float, float]]  # While most sequencers were stopped.


def position(call: Call) -> int:
    """How far the call's answer shows that the log had got."""
    if call.kind == "append":
        return call.seq if call.error else call.seq + len(call.entries) - 1
    return max([call.snapshot, *(seq for seq, _ in call.seen)])


def same(record: metalog.Record, also: list[str], data: str) -> bool:
    return (set(record.also), record.data) == (set(also), data.encode())


class Checker:
    def __init__(self, evidence: Evidence) -> None:
        self.evidence = evidence
        self.digests = evidence.first.digests
        self.by_id = {(record.tag, record.id): record for record in evidence.first.records}
        self.by_tag: dict[str, list[int]] = collections.defaultdict(list)
        for record in evidence.first.records:
            for tag in (record.tag, *record.also):
                self.by_tag[tag].append(record.seq)
        answered = sorted(evidence.calls, key=lambda call: call.end)
        self.ends = [call.end for call in answered]
        self.floors: list[int] = list(itertools.accumulate(map(position, answered), max, initial=0))
        self.trims = [call for call in evidence.calls if call.kind == "trim"]
        self.attempts: dict[tuple[str | None, str], list[tuple[Call, int]]] = collections.defaultdict(list)
        self.inside_batches: set[int] = set()
        for call in evidence.calls:
            for index, (id, _, _) in enumerate(call.entries):
                self.attempts[call.tag, id].append((call, index))
                if index > 0 and (call.tag, id) in self.by_id:
                    self.inside_batches.add(self.by_id[call.tag or "", id].seq - 1)

    def floor(self, call: Call) -> int:
        """How far anyone knew the log to reach when the call began."""
        return self.floors[bisect.bisect_left(self.ends, call.start)]

    def between(self, tag: str | None, after: int, upto: int) -> Sequence[int]:
        if tag is None:
            return range(after + 1, upto + 1)
        seqs = self.by_tag[tag]
        return seqs[bisect.bisect_right(seqs, after) : bisect.bisect_right(seqs, upto)]

    def last(self, tag: str | None, upto: int) -> int:
        return max(self.between(tag, 0, upto), default=0)

    def breaches(self) -> Breaches:
        yield from self.check_log()
        for record in self.evidence.first.records:
            yield from self.check_origin(record)
        for call in self.evidence.calls:
            yield from ((promise, call) for promise in self.check_call(call))

    def check_log(self) -> Breaches:
        first, second = self.evidence.first, self.evidence.second
        yield from (("dense numbers, rising time", flaw) for flaw in first.flaws + second.flaws)
        if first.digests != second.digests:
            yield "2: one order", "the two readings of the log differ"
        balances: dict[str, int] = collections.defaultdict(lambda: OPENING_BALANCE)
        for record in first.records:
            if self.by_id[record.tag, record.id] is not record:
                yield "4: one record", record
            for tag in (record.tag, *record.also):
                balances[tag] += gain(tag, record)
            if balances[record.tag] < 0:
                yield "no overdraft", record

    def check_origin(self, record: metalog.Record) -> Breaches:
        """Some call must have been able to put the record just there."""
        attempts = self.attempts[record.tag, record.id]
        if sum(not call.error and not call.duplicate for call, _ in attempts) > 1:
            yield "4: one maker", record
        makers = [
            (call, index)
            for call, index in attempts
            if call.outcome != "not_applied" and same(record, *call.entries[index][1:])
        ]
        if not makers:
            yield "truthful outcomes", record
        elif all(record.seq <= self.floor(call) for call, _ in makers):
            yield "2: nothing new below", record
        elif all(call.if_last != self.last(record.tag, record.seq - index - 1) for call, index in makers):
            yield "conditions", record
        elif not any(self.is_stored(call, record.seq - index) for call, index in makers):
            yield "atomic batches", record

    def is_stored(self, call: Call, first: int) -> bool:
        return all(
            (record := self.by_id.get((call.tag or "", id)))
            and record.seq == seq
            and same(record, also, data)
            for seq, (id, also, data) in enumerate(call.entries, first)
        )

    def check_call(self, call: Call) -> Iterator[str]:
        if call.error in REFUSALS:
            return
        # A repeated append may be answered from the ordered prefix, as may a read with `upto`.
        needs_quorum = call.upto is None and not call.error and not call.duplicate
        if needs_quorum and any(
            start < call.start and call.end < end for start, end in self.evidence.outages
        ):
            yield "5: no answer without a quorum"
        if position(call) > len(self.digests):
            yield "1: kept"
        elif call.kind == "append":
            yield from self.check_append(call)
        elif call.error == "trimmed":
            yield from self.check_trimmed(call)
        elif call.error:
            yield "no other error"
        else:
            yield from self.check_read(call)

    def check_append(self, call: Call) -> Iterator[str]:
        id, also, data = call.entries[0]
        record = self.by_id.get((call.tag or "", id))
        if not call.error:
            if not self.is_stored(call, call.seq):
                yield "1: kept"
        elif call.error == "conflict":
            moment = max(call.seq, self.floor(call))
            if call.seq == call.if_last or call.seq != self.last(call.tag, moment):
                yield "conditions"
            if record and record.seq <= moment:
                yield "4: a retry is a duplicate"
        elif call.error != "id_reused":
            yield "no other error"
        elif not record or record.seq != call.seq or same(record, also, data):
            yield "request IDs"

    def check_trimmed(self, call: Call) -> Iterator[str]:
        asked = any(trim.before == call.seq and trim.start < call.end for trim in self.trims)
        if (
            not asked
            or not self.between(call.tag, call.after, call.seq - 1)
            or (call.kind == "latest" and self.last(call.tag, self.floor(call)) >= call.seq)
        ):
            yield "trimmed only by a trim"

    def check_read(self, call: Call) -> Iterator[str]:
        seqs = [seq for seq, _ in call.seen]
        if any(self.digests[seq - 1] != digest for seq, digest in call.seen):
            yield "2: one order"
        if call.upto is None and call.kind != "trim":
            # The SDK's `latest` and `by_id` don't name their snapshot.
            named = call.kind in ("read", "tail") or call.via.startswith("http")
            if named and call.snapshot < self.floor(call):
                yield "3: fresh"
            if named and call.snapshot in self.inside_batches:
                yield "atomic batches"
            if seqs and any(min(seqs) < t.before for t in self.trims if not t.error and t.end < call.start):
                yield "a trim holds"
        moment = max(position(call), self.floor(call))
        if call.kind == "read":
            yield from self.check_page(call, seqs)
        elif call.kind == "latest" and max(seqs, default=0) != self.last(call.tag, moment):
            yield "3: fresh"
        elif call.kind == "by_id":
            record = self.by_id.get((call.tag or "", call.id))
            if seqs != ([record.seq] if record and record.seq <= moment else []):
                yield "3: fresh"

    def check_page(self, call: Call, seqs: list[int]) -> Iterator[str]:
        below = self.between(call.tag, call.after, call.next)
        above = self.between(call.tag, call.next, call.snapshot)
        if call.backward:
            exact = seqs == list(reversed(above)) and (call.more or not below)
        else:
            exact = seqs == list(below) and call.more == bool(above)
        in_range = call.after <= call.next <= call.snapshot and call.upto in (None, call.snapshot)
        if not exact or not in_range or len(seqs) > call.limit:
            yield "exact reads"
