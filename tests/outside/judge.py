"""Merges the recorders' folders, and reports on them."""

import collections
import gc
import itertools
import statistics
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import plant
from calls import LAST_CALL, Call, load
from check import Checker
from clocks import Moment
from facts import Evidence, Outage


def read_outages(folder: Path) -> Iterable[Outage]:
    """An outage's line `begin TIME ENDPOINT...` is followed by `end TIME`."""
    clock, path = (folder / "complete").read_text(), folder / "outages"
    lines = [line.split() for line in path.read_text().splitlines()] if path.exists() else []
    for (first, start, *engines), (second, end, *_) in itertools.pairwise(lines):
        if (first, second) == ("begin", "end"):
            yield Outage(Moment(clock, float(start)), Moment(clock, float(end)), engines)


def gather(folders: list[Path]) -> Evidence:
    def values(pattern: str) -> list[Any]:
        return [value for folder in folders for path in folder.glob(pattern) for value in load(path)]

    if unfinished := [str(folder) for folder in folders if not (folder / "complete").exists()]:
        raise ValueError(f"no recorder has finished in {', '.join(unfinished)}")
    if len(archives := values("archives")) != 2:
        raise ValueError("exactly one of the recorders must have audited")
    calls = [Call(*row) for rows in values("*.calls") for row in rows]
    calls.sort(key=lambda call: call.began)
    outages = [outage for folder in folders for outage in read_outages(folder)]
    beacons = list(itertools.chain.from_iterable(values("beacons")))
    return Evidence(calls, archives[0], archives[1], outages, beacons)


def tally(title: str, names: Iterable[str]) -> None:
    counts = collections.Counter(names)
    print(f"{title}: {counts.total()}", dict(sorted(counts.items())))


def describe_clocks(checker: Checker) -> None:
    calls, clocks = checker.evidence.calls, checker.facts.clocks
    for one, other in itertools.combinations(sorted({call.clock for call in calls}), 2):
        if not {(one, other), (other, one)} <= clocks.leads.keys():
            raise ValueError(f"{one} and {other} didn't hear each other, so their calls can't be ordered")
        doubts = [clocks.doubt(call.ended, other) * 1000 for call in calls[::20] if call.clock == one]
        usual, worst = statistics.median(doubts), max(doubts)
        print(f"clocks of {one} and {other}: compared to within {usual:.2f} ms, at worst {worst:.2f}")


def require_quiet_end(checker: Checker) -> None:
    """Records past the readings' end would look lost."""
    calls, clocks = checker.evidence.calls, checker.facts.clocks
    last = next(call for call in reversed(calls) if call.id == LAST_CALL)
    if any(clocks.precedes(last.began, call.ended) for call in calls if call.kind == "append"):
        raise ValueError("tellers were still at work after the audit: close every recorder first")


def judge(folders: list[Path]) -> bool:
    gc.disable()  # Millions of calls stay to the end.
    checker = Checker(evidence := gather(folders))
    describe_clocks(checker)
    require_quiet_end(checker)
    calls = evidence.calls
    tally(
        "calls", (f"{call.kind} {call.error or ('duplicate' if call.duplicate else 'ok')}" for call in calls)
    )
    tally("answered by", (f"{call.engine} {call.way}" for call in calls if not call.error))
    print("records:", len(evidence.first.digests), "of which the bank's:", len(evidence.first.records))
    breaches = list(checker.breaches())
    print("met:", dict(sorted(checker.met.items())), "in", len(evidence.outages), "marked outages")
    shown: collections.Counter[str] = collections.Counter()
    for promise, what in breaches:
        shown[promise] += 1
        if shown[promise] <= 3:
            print(f"Breach of {promise}: {str(what).replace('x' * 50, '')[:1500]}")
    tally("breaches", (promise for promise, _ in breaches))
    found = plant.noticed(checker)
    missed, unplanted = ([name for name in found if found[name] is state] for state in (False, None))
    print("planted breaches:", len(found) - len(unplanted), "missed:", missed, "nothing to spoil:", unplanted)
    return not breaches and plant.is_convincing(found)
