"""What the evidence makes certain, and what it leaves possible: about the log, about time and about trims."""

import bisect
import collections
import dataclasses
from collections.abc import Sequence

import metalog
from calls import Archive, Call
from clocks import Beacon, Clocks, Frontier, Moment
from held import Hold


@dataclasses.dataclass
class Outage:
    """All this time the engines, or all engines if none is named, had no majority of the sequencers."""

    start: Moment
    end: Moment
    engines: list[str]


@dataclasses.dataclass
class Evidence:
    calls: list[Call]
    first: Archive
    second: Archive
    outages: list[Outage]
    beacons: list[Beacon]


class Facts:
    def __init__(self, evidence: Evidence) -> None:
        self.clocks = Clocks(evidence.beacons)
        self.outages = evidence.outages
        self.digests = evidence.first.digests
        self.records = {record.seq: record for record in evidence.first.records}
        self.by_id: dict[tuple[str | None, str], list[int]] = collections.defaultdict(list)
        self.by_tag: dict[str, list[int]] = collections.defaultdict(list)
        for record in evidence.first.records:
            self.by_id[record.tag, record.id].append(record.seq)
            for tag in (record.tag, *record.also):
                self.by_tag[tag].append(record.seq)
        self.attempts: dict[tuple[str | None, str], list[tuple[Call, int]]] = collections.defaultdict(list)
        self.inside_batches: set[int] = set()
        for call in evidence.calls:
            for index, (id, _, _) in enumerate(call.entries):
                self.attempts[call.tag, id].append((call, index))
                if index > 0:
                    self.inside_batches.update(seq - 1 for seq in self.by_id[call.tag, id])
        self.reached = Frontier(self.clocks, ((call.ended, call.position) for call in evidence.calls))
        trims = [call for call in evidence.calls if call.kind == "trim" and call.outcome != "not_applied"]
        self.trims = Trims(self, trims, [trim for trim in trims if not trim.error])
        forgets = [trim for trim in trims if trim.forget]
        self.forgets = Trims(self, forgets, [it for it in forgets if not it.error and not it.forgets_later])
        self.window_s = min((trim.window_s for trim in trims), default=0)
        self.holds = self.find_holds(evidence.calls)

    def find_holds(self, calls: list[Call]) -> dict[str | None, Hold]:
        changes: dict[str, list[Call]] = collections.defaultdict(list)
        for call in calls:
            if call.tag and (call.hold or call.release or call.kind == "release"):
                changes[call.tag].append(call)
        holds: dict[str | None, Hold] = {}
        for tag, own in changes.items():
            if seqs := [seq for call in own if call.hold for seq in self.by_id[tag, call.entries[0][0]]]:
                last = self.by_tag[tag][-1]
                ends = [seq for call in own if call.release for seq in self.by_id[tag, call.entries[-1][0]]]
                holds[tag] = Hold(self.clocks, self.trims, min(seqs), last, min(ends, default=last), own)
        return holds

    def may_lose(self, tag: str | None, seq: int, call: Call | None) -> bool:
        """Whether a trim can have taken the record from this tag before the call ended, or ever."""
        hold = self.holds.get(tag)
        return self.trims.may_reach(seq, call) and not (hold and hold.surely_keeps(seq, call))

    def has_lost(self, tag: str | None, seq: int, call: Call) -> bool:
        """Whether the call must know that one has."""
        hold = self.holds.get(tag)
        return seq < self.trims.acknowledged(call) and not (hold and hold.may_keep(seq, call))

    def floor(self, call: Call) -> int:
        """How far anyone knew the log to reach when the call began."""
        return self.reached.before(call.began)

    def between(self, tag: str | None, after: int, upto: int) -> Sequence[int]:
        if tag is None:
            return range(after + 1, upto + 1)
        seqs = self.by_tag[tag]
        return seqs[bisect.bisect_right(seqs, after) : bisect.bisect_right(seqs, upto)]

    def last(self, tag: str | None, upto: int) -> int:
        seqs = self.between(tag, 0, upto)
        return seqs[-1] if seqs else 0

    def following(self, tag: str, seq: int) -> int | None:
        return next(iter(self.between(tag, seq, len(self.digests))), None)

    def attempts_at(self, record: metalog.Record) -> list[tuple[Call, int]]:
        """The calls that sent this content, each with its place in their batch."""
        return [it for it in self.attempts[record.tag, record.id] if has_content(record, *it)]

    def is_cut_off(self, call: Call) -> bool:
        return any(
            (not outage.engines or (call.way != "sdk" and call.engine in outage.engines))
            and self.clocks.precedes(outage.start, call.began)
            and self.clocks.precedes(call.ended, outage.end)
            for outage in self.outages
        )

    def may_be_forgotten(self, tag: str | None, seq: int, call: Call | None = None) -> bool:
        """Whether the tag can have become new after this record of it, before the call ended."""
        if tag is None or not self.forgets.may_reach(seq, call):
            return False
        if (hold := self.holds.get(tag)) and not hold.may_miss(seq) and not hold.may_have_ended(call):
            return False
        following = self.following(tag, seq)
        return following is None or self.forgets.may_come_between(seq, following)

    def is_forgotten(self, tag: str | None, seq: int, call: Call) -> bool:
        """Whether the tag had certainly become new after this record of it, when the call began."""
        if tag is None or seq >= self.forgets.acknowledged(call):
            return False
        # A hold may have come before the forget did, and then only a forget past its end makes the tag new.
        if (hold := self.holds.get(tag)) and (
            seq != hold.last or hold.may_keep(seq, call) or hold.may_outlast(self.forgets.acknowledged(call))
        ):
            return False
        if (following := self.following(tag, seq)) is None:
            return True
        record = self.records[following]
        # A writer that named `seq` in its condition may still have continued the history.
        conditions = [(it, it.if_last if record.tag == tag else None) for it, _ in self.attempts_at(record)]
        return all(
            if_last == 0 or (if_last != seq and seq < self.forgets.acknowledged(maker))
            for maker, if_last in conditions
        )


class Trims:
    """One auditor sends them, one after another. An unanswered one may take effect at any later time."""

    def __init__(self, facts: Facts, calls: list[Call], done: list[Call]) -> None:
        self.facts = facts
        self.done = Frontier(facts.clocks, ((call.ended, call.before) for call in done))
        self.rising: list[Call] = []
        for call in sorted(calls, key=lambda call: call.start):
            if not self.rising or call.before > self.rising[-1].before:
                self.rising.append(call)
        self.befores = [call.before for call in self.rising]

    def acknowledged(self, call: Call) -> int:
        """The call must know that all below this is gone."""
        return self.done.before(call.began)

    def first_past(self, seq: int) -> Call | None:
        index = bisect.bisect_right(self.befores, seq)
        return self.rising[index] if index < len(self.rising) else None

    def may_reach(self, seq: int, call: Call | None) -> bool:
        """Whether one can have passed the record before the call ended, or ever."""
        trim = self.first_past(seq)
        return trim is not None and not (call and self.facts.clocks.precedes(call.ended, trim.began))

    def may_come_between(self, seq: int, later: int) -> bool:
        """Whether one can have passed a record before a later one was ordered."""
        trim = self.first_past(seq)
        return trim is not None and later > max(self.facts.floor(trim), trim.before - 1)


def has_content(record: metalog.Record, call: Call, index: int) -> bool:
    id, also, data = call.entries[index]
    return (record.tag, record.id, set(record.also), record.data) == (call.tag, id, set(also), data.encode())
