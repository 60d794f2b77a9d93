"""Judges scans that have a prefix. It lies within the bank's, since only those records are known in full."""

import collections
from collections.abc import Iterator

from calls import Call
from facts import Facts


class ScanChecker:
    def __init__(self, facts: Facts) -> None:
        self.facts = facts
        # For a count of shares and a home tag, the shares that it can still be in.
        self.shares: dict[tuple[int, str], set[int]] = {}

    def has_prefix(self, seq: int, prefix: str) -> bool:
        record = self.facts.records.get(seq)
        return record is not None and any(tag.startswith(prefix) for tag in (record.tag, *record.also))

    def check(self, call: Call, met: collections.Counter[str]) -> Iterator[str]:
        snapshot, (index, count) = call.snapshot or 0, call.share
        if call.backward:
            covered, seen = range((call.next if call.more else call.after) + 1, snapshot + 1), call.seen[::-1]
        else:
            covered, seen = range(call.after + 1, call.next + 1), call.seen
        due = [seq for seq in covered if self.has_prefix(seq, call.prefix)]
        in_range = call.after <= call.next <= snapshot and call.upto in (None, snapshot)
        ends_well = call.backward or call.more == (call.next < snapshot)
        shown = set(seen)
        exact = seen == [seq for seq in due if count == 1 or seq in shown]
        if not (in_range and ends_well and exact) or len(seen) > call.limit:
            yield "exact scans"
            return
        met["a scan of a share" if count > 1 else "a scan by prefix"] += 1
        for seq in due:
            shares = self.shares.setdefault((count, self.facts.records[seq].tag), set(range(count)))
            shares.difference_update(shares - {index} if seq in shown else [index])
            if not shares:
                yield "a tag is in one share"
                return
        marked = [seq for seq in seen if call.batches and self.continues(seq, call.prefix, call.backward)]
        met["a batch's mark"] += len(marked)
        if sorted(call.marked) != marked:
            yield "a scan marks batches"

    def continues(self, seq: int, prefix: str, backward: bool) -> bool:
        step = -1 if backward else 1
        while min(seq, seq + step) in self.facts.inside_batches:
            if self.has_prefix(seq := seq + step, prefix):
                return True
        return False
