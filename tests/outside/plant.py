"""Spoils a real run's answers one at a time, to show that its evidence is sharp enough to convict them."""

import dataclasses
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

from calls import Call
from check import Checker

# The breach that must be reported, and those that were. None if the run had no answer to spoil that way.
Trial = tuple[str, list[str] | None]

# These need an outage, a trim, a forget, an erasure or a lucky scan. Any run must have the others.
NEED_LUCK = {
    "5: no answer without a quorum",
    "a trim holds",
    "a trimmed history never looks whole",
    "forget makes a tag new",
    "a hold keeps",
    "exact scans",
    "an erasure holds",
}


def at_the_end(checker: Checker) -> dict[str, Any]:
    """The changes that move a call to when the last one was made."""
    last = checker.evidence.calls[-1]
    return {"clock": last.clock, "start": last.start, "end": last.end}


def spoil_answers(checker: Checker) -> Iterator[Trial]:
    facts = checker.facts

    def spoil(promise: str, test: Callable[[Call], object], **changes: Any) -> Trial:
        if not (call := next((call for call in checker.evidence.calls if test(call)), None)):
            return promise, None
        values = {key: it(call) if callable(it) else it for key, it in changes.items()}
        return promise, list(checker.check_call(dataclasses.replace(call, **values)))

    def is_plain(call: Call) -> bool:
        return not call.prefix and call.tag not in facts.holds and call.tag not in checker.erasures.by_tag

    def held(call: Call) -> bool:
        passed = call.kind == "read" and bool(call.seen) and call.seen[0] < facts.trims.acknowledged(call)
        kept = passed and not call.backward and not facts.may_lose(call.tag, call.seen[0], call)
        return kept and call.tag not in checker.erasures.by_tag

    def knew_erasure(call: Call) -> bool:
        return call.upto is None and any(checker.erasures.is_erased(seq, call) for seq in call.erased)

    def whole(call: Call) -> bool:
        return page(call) and not checker.erasures.may_be_erased(call.seen[0], call)

    def scanned(call: Call) -> bool:
        return bool(call.prefix) and call.share == (0, 1) and len(call.seen) > 1

    def made(call: Call) -> bool:
        return call.kind == "append" and not call.error and not facts.trims.may_reach(call.seq, call)

    def page(call: Call) -> bool:
        return call.kind == "read" and call.upto is None and len(call.seen) > 2 and is_plain(call)

    def since_trimmed(call: Call) -> bool:
        return page(call) and min(call.seen) < facts.trims.acknowledged(checker.evidence.calls[-1])

    def waited(call: Call) -> bool:
        return call.wait > 0 and not call.error and not call.seen and not call.more

    def trimmed(call: Call) -> bool:
        if call.kind != "latest" or call.error != "trimmed" or not is_plain(call):
            return False
        return not facts.forgets.may_reach(facts.last(call.tag, facts.floor(call)), call)

    def forgotten(call: Call) -> bool:
        if call.kind != "latest" or call.upto or call.error or call.seen or not is_plain(call):
            return False
        return 0 < facts.last(call.tag, len(facts.digests)) < facts.forgets.acknowledged(call)

    yield spoil("1: kept", made, seq=lambda call: call.seq + 1)
    yield spoil("2: one order", page, digest=0)
    yield spoil("3: fresh", page, snapshot=lambda call: facts.floor(call) - 1)
    yield spoil("4: a retry is a duplicate", made, error="conflict")
    yield spoil(
        "5: no answer without a quorum", lambda call: call.kind == "tail" and facts.is_cut_off(call), error=""
    )
    yield spoil("conditions", lambda call: call.error == "conflict", seq=lambda call: call.if_last)
    yield spoil("request IDs", made, error="id_reused")
    yield spoil("atomic batches", page, snapshot=min(facts.inside_batches, default=0))
    yield spoil("exact reads", page, seen=lambda call: call.seen[:1] + call.seen[2:])
    yield spoil("trimmed only by a trim", page, error="trimmed", seq=2)
    yield spoil("a trimmed history never looks whole", trimmed, error="", seq=0)
    yield spoil("forget makes a tag new", forgotten, error="trimmed", seq=facts.trims.acknowledged)
    yield spoil("a trim holds", since_trimmed, **at_the_end(checker))
    yield spoil("a hold keeps", held, error="trimmed", seq=lambda call: call.seen[0] + 1)
    yield spoil("an erasure holds", knew_erasure, erased=[])
    yield spoil("erased only by an erasure", whole, erased=lambda call: call.seen[:1])
    yield spoil("exact scans", scanned, seen=lambda call: call.seen[1:])
    yield spoil("a blocking read waits", waited, end=lambda call: call.start + 0.99 * call.wait)


def spoil_origins(checker: Checker) -> Iterator[Trial]:
    """Changes what is known of how one record came about."""
    facts = checker.facts

    def is_fit(call: Call) -> bool:
        made = call.kind == "append" and not call.error and not call.duplicate
        return made and call.seq in facts.records and not facts.trims.may_come_between(call.seq, call.seq + 1)

    if not (made := next(filter(is_fit, checker.evidence.calls), None)):
        yield "4: one record", None
        return
    record = facts.records[made.seq]
    key = record.tag, record.id

    def made_by(promise: str, *changes: dict[str, Any]) -> Trial:
        with mock.patch.dict(facts.attempts, {key: [(dataclasses.replace(made, **it), 0) for it in changes]}):
            return promise, list(checker.check_origin(record))

    yield made_by("2: nothing new below", at_the_end(checker))
    yield made_by("4: one maker", {}, {})
    yield made_by("truthful outcomes", {"error": "unavailable", "outcome": "not_applied"})
    yield made_by("conditions", {"if_last": made.seq})
    with mock.patch.dict(facts.by_id, {key: [made.seq, made.seq + 1]}):
        reported = [promise for promise, _ in checker.check_log()]
    yield "4: one record", reported


def noticed(checker: Checker) -> dict[str, bool | None]:
    """For each breach, whether every way of planting it was reported. None if there was nothing to spoil."""
    found: dict[str, bool | None] = {}
    for promise, reported in (*spoil_answers(checker), *spoil_origins(checker)):
        if found.get(promise, True):
            found[promise] = None if reported is None else promise in reported
    return found


def is_convincing(found: dict[str, bool | None]) -> bool:
    return all(state or (state is None and promise in NEED_LUCK) for promise, state in found.items())
