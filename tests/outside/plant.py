"""Spoils a real run's evidence in one way at a time, to show that the checker can fail."""

import copy
import dataclasses
from collections.abc import Callable, Iterator
from typing import Any

from calls import Call
from check import Checker, Evidence


def spoiled(evidence: Evidence) -> Iterator[tuple[str, Evidence]]:
    """Gives the breach that must be reported, and the evidence for it."""

    def first(test: Callable[[Call], object]) -> Call:
        return next(call for call in evidence.calls if test(call))

    def adding(call: Call, **changes: Any) -> Evidence:
        return dataclasses.replace(evidence, calls=[*evidence.calls, dataclasses.replace(call, **changes)])

    def changing(old: Call, **changes: Any) -> Evidence:
        """Changes every attempt at that append."""
        calls = [
            dataclasses.replace(call, **changes) if call.entries[:1] == old.entries[:1] else call
            for call in evidence.calls
        ]
        return dataclasses.replace(evidence, calls=calls)

    made = first(
        lambda call: call.kind == "append" and not call.error and not call.duplicate and call.if_last
    )
    batch = first(lambda call: len(call.entries) > 1 and not call.error)
    page = first(lambda call: call.kind == "read" and call.tag and call.upto is None and len(call.seen) > 2)
    tail = first(lambda call: call.kind == "tail" and not call.error)
    later = {"start": made.end + page.end, "end": made.end + page.end + 1}
    log = evidence.first

    lost = dataclasses.replace(log, records=[record for record in log.records if record.seq != made.seq])
    yield "1: kept", dataclasses.replace(evidence, first=lost)
    swapped = copy.copy(log.digests)
    swapped[0], swapped[1] = swapped[1], swapped[0]
    yield "2: one order", dataclasses.replace(evidence, second=dataclasses.replace(log, digests=swapped))
    yield "2: nothing new below", changing(made, **later)
    yield "3: fresh", adding(page, **later)
    twice = dataclasses.replace(log, records=[*log.records, log.records[0]._replace(seq=len(log.digests))])
    yield "4: one record", dataclasses.replace(evidence, first=twice)
    yield "4: one maker", adding(made)
    yield "4: a retry is a duplicate", adding(made, error="conflict", outcome="not_applied")
    yield (
        "5: no answer without a quorum",
        dataclasses.replace(evidence, outages=[(made.start - 1, made.end + 1)]),
    )
    yield "conditions", changing(made, if_last=0)
    yield "truthful outcomes", changing(made, error="unavailable", outcome="not_applied")
    yield "request IDs", adding(made, error="id_reused", outcome="not_applied")
    yield "atomic batches", adding(tail, snapshot=batch.seq)
    yield "exact reads", adding(page, seen=page.seen[:1] + page.seen[2:])
    yield "trimmed only by a trim", adding(page, error="trimmed", seq=2)
    yield "a trim holds", adding(Call("trim", before=page.snapshot + 1))


def noticed(evidence: Evidence) -> dict[str, bool]:
    """For each planted breach, whether it is reported, and wasn't before it was planted."""
    before = {promise for promise, _ in Checker(evidence).breaches()}
    return {
        promise: promise not in before and any(found == promise for found, _ in Checker(spoilt).breaches())
        for promise, spoilt in spoiled(evidence)
    }
