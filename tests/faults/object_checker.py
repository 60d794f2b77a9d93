"""Judges what the callers of object_faults.py saw. It knows only their calls, and nothing of Metalog.

A change of a key counts up its `changes`, signs it with its ID, and answers with the state before. So the
states give the only order that a key can have had. It is linearizable if that agrees with the clock.
"""

import copy
import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import accumulate, pairwise
from typing import Any

Call = dict[str, Any]
Breaches = Iterator[tuple[str, object]]
LOCK_LEASE_NS = 200_000_000


class Highest:
    """The highest of some numbers that was known before a given time."""

    def __init__(self, known_at: Iterable[tuple[int, int]]) -> None:
        pairs = sorted(known_at)
        self._times = [time for time, _ in pairs]
        self._highest = list(accumulate((number for _, number in pairs), max, initial=0))

    def before(self, time: float) -> int:
        return self._highest[bisect_left(self._times, time)]


def done(calls: list[Call], *kinds: str) -> list[Call]:
    return [call for call in calls if call["kind"] in kinds and call.get("outcome") == "done"]


def possible(calls: list[Call], kind: str, field: str) -> dict[Any, float]:
    """For each value of the field, when the first call began that may have taken effect."""
    began: dict[Any, float] = defaultdict(lambda: math.inf)
    for call in calls:
        if call["kind"] == kind and call.get("outcome") != "not_applied":
            began[call[field]] = min(began[call[field]], call["began"])
    return began


def check_keys(calls: list[Call]) -> Breaches:
    began = possible(calls, "change", "id")
    sightings: dict[str, list[tuple[Call, int, str | None]]] = defaultdict(list)
    for call in done(calls, "change", "get"):
        if call.get("is_whole") and sum(state["balance"] for state in call["result"].values()) != 0:
            yield "a wrong sum", call
        for key, state in call["result"].items():
            sightings[key].append((call, state["changes"], state["by"]))
            if call["kind"] == "change":
                sightings[key].append((call, state["changes"] + 1, call["id"]))
    for seen in sightings.values():
        ids, numbers = {number: id for _, number, id in seen}, {id: number for _, number, id in seen}
        newest = Highest((call["ended"], number) for call, number, _ in seen)
        for call, number, id in seen:
            if ids[number] != id:
                yield "a lost update", call
            if numbers[id] != number:
                yield "an operation that was applied twice", call
            # A repeat gets the answer of the first call with its ID.
            if number < newest.before(began[call["id"]] if call["kind"] == "change" else call["began"]):
                yield "a stale state", call
            if id and began[id] > call["ended"]:
                yield "an operation that had failed, or hadn't begun", call
    for call in done(calls, "get erased"):
        if any(state["changes"] for state in call["result"].values()):
            yield "an erased state", call


def check_queue(calls: list[Call]) -> Breaches:
    put, delivered = possible(calls, "put", "job"), set()
    # Only a job that has died may refuse its acknowledgement, so it can't come again either.
    refused = [it for it in calls if it["kind"] == "ack" and it.get("error", "").startswith("conflict")]
    acknowledged = {
        call["job"]: call["ended"]
        for call in sorted([*done(calls, "ack"), *refused], key=lambda it: -int(it["ended"]))
    }
    for call in done(calls, "take", "take dead"):
        for job, attempt in call["result"]:
            if put[job] > call["ended"]:
                yield "a job that nobody put", call
            if acknowledged.get(job, math.inf) < call["began"] and call["kind"] == "take":
                yield "a delivery after its acknowledgement", call
            if (call["kind"], job, attempt) in delivered:
                yield "one delivery to two consumers", call
            delivered.add((call["kind"], job, attempt))
    yield from check_no_job_is_lost(calls, [], math.inf, math.inf)


def check_no_job_is_lost(calls: list[Call], drained: list[Call], began: float, ended: float) -> Breaches:
    """`drained` has emptied the queue as it was at some moment between the two times."""
    acknowledged, found = possible(calls, "ack", "job"), {call["job"] for call in done(drained, "ack")}
    for call in done(calls, "put"):
        if call["ended"] < began and acknowledged[call["job"]] >= ended and call["job"] not in found:
            yield "a lost job", call


def check_lock(calls: list[Call]) -> Breaches:
    grants = sorted(
        (call for call in done(calls, "acquire") if call["result"]), key=lambda it: int(it["result"])
    )
    highest, released = (
        Highest((call["ended"], call["result"]) for call in grants),
        possible(calls, "release", "fence"),
    )
    for call in grants:
        if call["result"] <= highest.before(call["began"]):
            yield "a fence that didn't rise", call
    for earlier, later in pairwise(grants):
        if earlier["result"] == later["result"] or later["ended"] < min(
            earlier["began"] + LOCK_LEASE_NS, released[earlier["result"]]
        ):
            yield "two holders at once", (earlier, later)
    for call in done(calls, "renew"):
        if call["fence"] < highest.before(call["began"]):
            yield "a renewal of a lost lock", call


def check(calls: list[Call]) -> Breaches:
    for part in check_keys, check_queue, check_lock:
        yield from part(calls)


def check_restored(calls: list[Call], restored: list[Call], began: int, ended: int) -> Breaches:
    """`restored` used a backup of that time. Its first call read all the accounts."""
    yield from check_keys([*calls, restored[0] | {"began": began, "ended": ended}])
    yield from check_keys(
        [
            *restored,
            *(call | {"outcome": "unknown"} for call in calls if call.get("outcome") != "not_applied"),
        ]
    )
    yield from check_no_job_is_lost(calls, restored, began, ended)
    yield from check_lock(
        [
            *restored,
            *(call for call in calls if call["kind"] == "release" or call.get("ended", ended) < began),
        ]
    )


def _last(calls: list[Call], kind: str) -> Call:
    return max((call for call in done(calls, kind) if call["result"]), key=lambda it: int(it["began"]))


def _first(calls: list[Call], kind: str) -> Call:
    return min((call for call in done(calls, kind) if call["result"]), key=lambda it: int(it["began"]))


def _repeat_late(calls: list[Call], call: Call, **changes: Any) -> None:
    end = max(it.get("ended", 0) for it in calls)
    calls.append(call | {"began": end + 1, "ended": end + 2} | changes)


def _spoil_balance(calls: list[Call]) -> None:
    call = copy.deepcopy(_last(calls, "get"))
    next(iter(call["result"].values()))["balance"] += 1
    calls.append(call)


# Each adds one wrong call to a run's own. The run must end with a change, a read of all and a grant.
PLANTS: dict[str, Callable[[list[Call]], None]] = {
    "a wrong sum": _spoil_balance,
    "a lost update": lambda calls: calls.append(_last(calls, "change") | {"id": "twin"}),
    "an operation that was applied twice": lambda calls: _repeat_late(
        calls, _last(calls, "change"), result=_last(calls, "get")["result"]
    ),
    "a stale state": lambda calls: _repeat_late(calls, _last(calls, "change"), kind="get"),
    "an operation that had failed, or hadn't begun": lambda calls: calls.remove(_last(calls, "change")),
    "an erased state": lambda calls: calls.append(_last(calls, "get") | {"kind": "get erased"}),
    "a job that nobody put": lambda calls: calls.append(_last(calls, "take") | {"result": [["ghost", 1]]}),
    "a delivery after its acknowledgement": lambda calls: _repeat_late(
        calls, _last(calls, "take"), result=[[done(calls, "ack")[0]["job"], 9]]
    ),
    "one delivery to two consumers": lambda calls: calls.append(_last(calls, "take")),
    "a lost job": lambda calls: calls.append(_last(calls, "put") | {"job": "lost"}),
    "a fence that didn't rise": lambda calls: _repeat_late(calls, _first(calls, "acquire")),
    "two holders at once": lambda calls: calls.append(_last(calls, "acquire")),
    "a renewal of a lost lock": lambda calls: _repeat_late(
        calls, _first(calls, "acquire"), kind="renew", fence=0
    ),
}


def missed_plants(calls: list[Call]) -> Iterator[str]:
    for kind, plant in PLANTS.items():
        plant(spoiled := list(calls))
        if all(found != kind for found, _ in check(spoiled)):
            yield kind
