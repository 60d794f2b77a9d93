"""Judges every call against the log as it was read, by the wording of docs/promises.md."""

import collections
import itertools
from collections.abc import Iterator

import metalog
from calls import NEVER_ANSWERED, OPENING_BALANCE, REFUSALS, Call, gain
from clocks import DRIFT
from erasures import EraseChecker
from facts import Evidence, Facts, has_content
from repeats import RepeatChecker
from scans import ScanChecker

Breaches = Iterator[tuple[str, object]]


class Checker:
    def __init__(self, evidence: Evidence) -> None:
        self.evidence, self.facts = evidence, Facts(evidence)
        # How often the rarer situations were judged: a clean run says nothing about those it never met.
        self.met: collections.Counter[str] = collections.Counter()
        # Where a forget raced a tag's next record, whether the first reader afterwards found the tag new.
        self.found_new: dict[tuple[str | None, int], bool] = {}
        self.scans = ScanChecker(self.facts)
        self.repeats = RepeatChecker(self.facts)
        self.erasures = EraseChecker(self.facts, evidence.calls)

    def breaches(self) -> Breaches:
        yield from self.check_log()
        yield from self.check_balances()
        for record in self.evidence.first.records:
            yield from ((promise, record) for promise in self.check_origin(record))
        for call in self.evidence.calls:
            yield from ((promise, call) for promise in self.check_call(call))

    def check_log(self) -> Breaches:
        first, second = self.evidence.first, self.evidence.second
        yield from (("dense numbers, rising time", flaw) for flaw in first.flaws + second.flaws)
        for seq in first.tombstones | {
            it for it in second.tombstones if not self.erasures.may_be_erased(it, None)
        }:
            yield "erased only by an erasure", seq
        expected = first.digests[:]
        for seq in second.tombstones:
            expected[seq - 1] = self.erasures.digest(seq, erased=True)
        if expected != second.digests:
            yield "2: one order", "the two readings of the log differ"
        for key, seqs in self.facts.by_id.items():
            for earlier, later in itertools.pairwise(seqs):
                self.met["an ID used again after a trim"] += 1
                lost = self.facts.may_lose(key[0], earlier, None)
                if not lost or not self.facts.trims.may_come_between(earlier, later):
                    yield "4: one record", (key, earlier, later)
            if len(seqs) > 1 and len(seqs) > sum(
                call.outcome != "not_applied" for call, _ in self.facts.attempts[key]
            ):
                yield "4: one record for each call", (key, seqs)

    def check_balances(self) -> Breaches:
        for tag, seqs in self.facts.by_tag.items():
            balance = OPENING_BALANCE
            for seq in seqs:
                balance += gain(tag, self.facts.records[seq])
                if balance < 0:
                    yield "no overdraft", self.facts.records[seq]
                if self.facts.may_be_forgotten(tag, seq):
                    balance = max(balance, OPENING_BALANCE)

    def check_origin(self, record: metalog.Record) -> Iterator[str]:
        """Some call must have been able to put the record just there."""
        makers = [it for it in self.facts.attempts_at(record) if self.may_have_made(record.seq, *it)]
        told = [
            (call, index)
            for call, index in makers
            if not call.error and not call.duplicate and call.seq + index == record.seq
        ]
        if len(told) > 1:
            yield "4: one maker"
        if makers and all(call.error for call, _ in makers):
            self.met["a record that no caller was told of"] += 1
        if not (makers := told or makers):
            yield "truthful outcomes"
        elif all(record.seq <= self.facts.floor(call) for call, _ in makers):
            yield "2: nothing new below"
        elif all(self.repeats.is_late_for(record.seq - index, call) for call, index in makers):
            yield "4: a late attempt makes no record"
        elif all(self.repeats.is_within_window(record.seq - index, call) for call, index in makers):
            yield "4: an ID stays taken for its window"
        elif not any(self.condition_holds(call, record.seq - index) for call, index in makers):
            yield "conditions"
        elif not any(self.is_stored(call, record.seq - index) for call, index in makers):
            yield "atomic batches"

    def may_have_made(self, seq: int, call: Call, index: int) -> bool:
        if call.outcome == "unknown" or (not call.error and call.seq + index == seq):
            return True
        return not call.error and self.repeats.may_be_outlived(seq, call)

    def condition_holds(self, call: Call, first: int) -> bool:
        last = self.facts.last(call.tag, first - 1)
        if call.if_last in (None, last):
            return True
        self.met["a forgotten tag begun anew"] += 1
        return call.if_last == 0 and self.facts.may_be_forgotten(call.tag, last)

    def is_stored(self, call: Call, first: int) -> bool:
        return all(
            (record := self.facts.records.get(first + index)) and has_content(record, call, index)
            for index in range(len(call.entries))
        )

    def check_call(self, call: Call) -> Iterator[str]:
        if self.facts.is_cut_off(call):
            self.met[f"a call {'refused' if call.error in REFUSALS else 'answered'} without a quorum"] += 1
            # A repeated append may be answered from the ordered prefix, as may a read with `upto`.
            if call.upto is None and not call.error and not call.duplicate:
                yield "5: no answer without a quorum"
        if call.error in REFUSALS:
            return
        if call.error == NEVER_ANSWERED:
            yield "it heals by itself"
        elif call.deserves:
            self.met[f"a request that deserves {call.deserves}"] += 1
            if (call.error, call.outcome) != (call.deserves, "not_applied"):
                yield "bad requests are refused"
        elif call.position > len(self.facts.digests):
            yield "1: kept"
        elif call.kind == "append":
            yield from self.check_append(call)
        elif call.kind == "records":
            yield from self.check_history(call)
        elif call.error == "trimmed" and self.erasures.explains_read(call):
            self.met["a read of an erased tag"] += 1
        elif call.error == "trimmed" and self.may_have_missed_forgotten(call):
            self.met["a reader stopped by a forgetting"] += 1
        elif call.error == "trimmed":
            yield from self.check_trimmed(call)
        elif call.error == "beyond_tail":
            if not self.facts.floor(call) <= call.seq < max(call.after, call.upto or 0):
                yield "beyond the tail"
        elif call.error:
            yield "no other error"
        elif call.kind not in ("trim", "release", "erase"):
            yield from self.check_read(call)

    def check_append(self, call: Call) -> Iterator[str]:
        if (call.duplicate or call.error == "id_reused") and self.facts.has_lost(call.tag, call.seq, call):
            yield "a trim holds"
        elif call.duplicate and call.seq < self.facts.trims.acknowledged(call):
            self.met["a duplicate of a held record"] += 1
        if (call.duplicate or call.error == "id_reused") and self.erasures.is_erased(call.seq, call):
            yield "an erasure holds"
        if not call.error:
            if not self.is_stored(call, call.seq):
                yield "1: kept"
        elif call.error == "conflict":
            yield from self.check_conflict(call)
        elif call.error == "trimmed" and self.erasures.explains_append(call):
            self.met["a retry of an erased record"] += 1
        elif call.error == "trimmed":
            yield from self.check_trimmed_append(call)
        elif call.error != "id_reused":
            yield "no other error"
        elif call.seq not in self.facts.by_id[call.tag, call.entries[0][0]] or self.is_stored(call, call.seq):
            yield "request IDs"

    def check_trimmed_append(self, call: Call) -> Iterator[str]:
        facts = self.facts
        self.met["an append that met a trim"] += 1
        asked = call.seq in facts.trims.befores and facts.trims.may_reach(call.seq - 1, call)
        # After a forget, the log can't tell whether the tag had records.
        if not asked or not (facts.last(call.tag, call.seq - 1) or facts.forgets.may_reach(0, call)):
            yield "trimmed only by a trim"
        same_id = facts.by_id[call.tag, call.entries[0][0]]
        if any(seq <= facts.floor(call) and not facts.may_lose(call.tag, seq, call) for seq in same_id):
            yield "4: a retry is a duplicate"
        else:
            if self.repeats.is_within_window(len(facts.digests) + 1, call):
                self.met["a repeat within its ID's window"] += 1
            yield from self.repeats.check_refusal(call)

    def check_conflict(self, call: Call) -> Iterator[str]:
        facts = self.facts
        moment = max(call.seq, facts.floor(call))
        last = facts.last(call.tag, moment)
        forgotten = call.seq == 0 and self.new_after(call, last) is not None
        if call.if_last in (None, call.seq) or (call.seq != last and not forgotten):
            yield "conditions"
        if 0 < call.seq < facts.forgets.acknowledged(call) and not self.may_be_held(call):
            yield "forget makes a tag new"
        if 0 < call.seq < facts.trims.acknowledged(call):
            self.met["a conflict with a trimmed record"] += 1
        same_id = facts.by_id[call.tag, call.entries[0][0]]
        if any(seq <= moment and not facts.may_lose(call.tag, seq, call) for seq in same_id):
            yield "4: a retry is a duplicate"

    def may_be_held(self, call: Call) -> bool:
        hold = self.facts.holds.get(call.tag)
        return hold is not None and hold.may_keep(hold.last, call)

    def new_after(self, call: Call, seq: int) -> int | None:
        """The first of the tag's records, from this one on, after which the call may find the tag new."""
        if call.kind == "read" and call.after and not call.prefix:
            return None  # A reader that has a position must be told.
        for later in self.facts.between(call.tag, seq - 1, len(self.facts.digests)):
            if call.tag is None or not self.facts.forgets.may_reach(later, call):
                break
            if self.facts.may_be_forgotten(call.tag, later, call):
                return later
        return None

    def check_agreement(self, call: Call, seq: int, new: bool) -> Iterator[str]:
        """Whichever of a forget and a tag's next record came first, it did so for all strong readers."""
        facts = self.facts
        if call.upto is None and seq < facts.forgets.acknowledged(call) and call.tag not in facts.holds:
            self.met["a forgotten tag read as new" if new else "a tag that outlived a forget"] += 1
            if self.found_new.setdefault((call.tag, seq), new) != new:
                yield "readers agree on a forget"

    def may_have_missed_forgotten(self, call: Call) -> bool:
        """Below a forgetting, only a marker or an older hold shows that a reader has missed nothing."""
        if not call.tag or call.kind not in ("read", "latest"):
            return False
        facts, backward = self.facts, call.backward or call.kind == "latest"
        position = call.after or (call.upto if backward else 0) or 0
        if not 0 < position < call.seq - 1 or not self.names_a_trim_point(call):
            return False
        last = facts.last(call.tag, call.seq - 1)
        return facts.forgets.may_reach(position + 1, call) and (
            not last or facts.may_be_forgotten(call.tag, last, call)
        )

    def names_a_trim_point(self, call: Call) -> bool:
        """A held tag names its own."""
        trims, held = self.facts.trims, call.tag in self.facts.holds
        return (held or call.seq in trims.befores) and trims.may_reach(call.seq - 1, call)

    def check_trimmed(self, call: Call) -> Iterator[str]:
        facts, strong = self.facts, call.upto is None
        marker = facts.last(call.tag, call.seq - 1)
        kept = facts.between(call.tag, call.seq - 1, call.upto or facts.floor(call))
        if call.kind == "by_id":
            answerable = any(seq in kept for seq in facts.by_id[call.tag, call.id])
        else:
            answerable = len(kept) >= (1 if call.kind == "latest" else max(call.limit, 1))
            answerable &= call.kind == "latest" or (call.backward and not call.prefix)
        held = call.tag in facts.holds
        first_kept = facts.following(call.tag, call.seq - 1) if call.tag and held else call.seq
        if not self.names_a_trim_point(call) or marker <= call.after or answerable:
            yield "trimmed only by a trim"
        elif not facts.may_lose(call.tag, marker, call):
            yield "a hold keeps"
        elif strong and first_kept and facts.has_lost(call.tag, first_kept, call):
            yield "a trim holds"
        elif strong and facts.is_forgotten(call.tag, marker, call):
            yield "forget makes a tag new"
        elif call.tag:
            yield from self.check_agreement(call, marker, new=False)

    def check_read(self, call: Call) -> Iterator[str]:
        facts = self.facts
        if sum(self.erasures.digest(seq, seq in call.erased) for seq in call.seen) != call.digest:
            yield "2: one order"
        yield from self.erasures.check_seen(call, self.met)
        if call.upto is None:
            if call.snapshot is not None and call.snapshot < facts.floor(call):
                yield "3: fresh"
            if call.snapshot in facts.inside_batches:
                yield "atomic batches"
            if call.seen and facts.has_lost(call.tag, min(call.seen), call):
                yield "a trim holds"
            elif call.seen and min(call.seen) < facts.trims.acknowledged(call):
                self.met["a held record read past a trim"] += 1
        if call.wait and not call.seen and not call.more:
            self.met["a wait that ran out"] += 1
            if call.end - call.start < (1 - DRIFT) * call.wait:
                yield "a blocking read waits"
        if call.prefix:
            yield from self.scans.check(call, self.met)
        elif call.kind == "read":
            yield from self.check_page(call) if call.limit else self.check_peek(call)
        elif call.kind != "tail":
            yield from self.check_one(call)

    def check_history(self, call: Call) -> Iterator[str]:
        """All pages of a tag. Only a forgetting before the first of them may hide older records."""
        facts, seen = self.facts, sorted(call.seen)
        self.met[f"a slow reading that ended {'with an error' if call.error else 'whole'}"] += 1
        if call.error:
            if call.error != "trimmed":
                yield "no other error"
            return
        due = list(facts.between(call.tag, 0, max([facts.floor(call), *seen])))
        missing = len(due) - len(seen)
        start = self.new_after(call, due[missing - 1]) if missing > 0 else 0
        if due[missing:] != seen or start is None or (seen and start >= seen[0]):
            yield "a trimmed history never looks whole"

    def check_peek(self, call: Call) -> Iterator[str]:
        """A page with no room says only whether its range has a record."""
        self.met["a page with no room"] += 1
        due = self.facts.between(call.tag, call.after, call.snapshot or 0)
        if call.seen or (call.more and not due):
            yield "exact reads"
        elif due and not call.more and self.new_after(call, due[-1]) is None:
            yield self.name_omission(call, due[-1], "exact reads")

    def check_one(self, call: Call) -> Iterator[str]:
        moment = call.upto or max(call.position, self.facts.floor(call))
        if call.kind == "by_id":
            expected = max((seq for seq in self.facts.by_id[call.tag, call.id] if seq <= moment), default=0)
        else:
            expected = self.facts.last(call.tag, moment)
        if call.seen == ([expected] if expected else []):
            return
        if call.seen or self.new_after(call, expected) is None:
            yield self.name_omission(call, expected, "exact reads" if call.upto else "3: fresh")

    def name_omission(self, call: Call, seq: int, otherwise: str) -> str:
        trimmed = seq and self.facts.trims.may_reach(seq, call)
        return "a trimmed history never looks whole" if trimmed else otherwise

    def check_page(self, call: Call) -> Iterator[str]:
        facts, snapshot = self.facts, call.snapshot or 0
        in_range = call.after <= call.next <= snapshot and call.upto in (None, snapshot)
        if call.backward:
            due = facts.between(call.tag, call.next if call.more else call.after, snapshot)
            seen, more = call.seen[::-1], call.more
        else:
            due = facts.between(call.tag, call.after, call.next)
            seen, more = call.seen, bool(facts.between(call.tag, call.next, snapshot))
        missing = max(0, len(due) - len(seen))
        if not in_range or len(seen) > call.limit or list(due[missing:]) != seen or call.more != more:
            yield "exact reads"
        elif missing:
            # The start of a history may be missing, but only up to a point where the tag was forgotten.
            start = self.new_after(call, due[missing - 1])
            if start is None or (seen and start >= seen[0]):
                yield self.name_omission(call, due[missing - 1], "exact reads")
            elif start == due[missing - 1]:
                yield from self.check_agreement(call, start, new=True)
