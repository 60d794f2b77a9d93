"""Spoils a real run's answers one at a time, to show that its evidence is sharp enough to convict them."""

import dataclasses
from collections.abc import Callable, Iterator
from typing import Any

from calls import Call
from check import Checker


def spoiled(checker: Checker) -> Iterator[tuple[str, Call]]:
    """Gives the breach that must be reported, and a call that shows it, where the run has one to spoil."""
    facts = checker.facts

    def spoil(promise: str, test: Callable[[Call], object], **changes: Any) -> Iterator[tuple[str, Call]]:
        if call := next((call for call in checker.evidence.calls if test(call)), None):
            values = {key: it(call) if callable(it) else it for key, it in changes.items()}
            yield promise, dataclasses.replace(call, **values)

    def made(call: Call) -> bool:
        return call.kind == "append" and not call.error and not facts.trims.may_reach(call.seq, call)

    def page(call: Call) -> bool:
        return call.kind == "read" and call.upto is None and len(call.seen) > 2

    def trimmed(call: Call) -> bool:
        if call.kind != "latest" or call.error != "trimmed":
            return False
        return not facts.forgets.may_reach(facts.last(call.tag, facts.floor(call)), call)

    def forgotten(call: Call) -> bool:
        if call.kind != "latest" or call.upto or call.error or call.seen:
            return False
        return 0 < facts.last(call.tag, len(facts.digests)) < facts.forgets.acknowledged(call)

    yield from spoil("1: kept", made, seq=lambda call: call.seq + 1)
    yield from spoil("2: one order", page, digest=0)
    yield from spoil("3: fresh", page, snapshot=lambda call: facts.floor(call) - 1)
    yield from spoil("4: a retry is a duplicate", made, error="conflict")
    yield from spoil(
        "5: no answer without a quorum", lambda call: call.kind == "tail" and facts.is_cut_off(call), error=""
    )
    yield from spoil("conditions", lambda call: call.error == "conflict", seq=lambda call: call.if_last)
    yield from spoil("request IDs", made, error="id_reused")
    yield from spoil("atomic batches", page, snapshot=min(facts.inside_batches, default=0))
    yield from spoil("exact reads", page, seen=lambda call: call.seen[:1] + call.seen[2:])
    yield from spoil("trimmed only by a trim", page, error="trimmed", seq=2)
    yield from spoil("a trimmed history never looks whole", trimmed, error="", seq=0)
    yield from spoil("forget makes a tag new", forgotten, error="trimmed", seq=facts.trims.acknowledged)


def noticed(checker: Checker) -> dict[str, bool]:
    return {promise: promise in checker.check_call(call) for promise, call in spoiled(checker)}
