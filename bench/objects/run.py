#!/usr/bin/env python3
"""Measures shared state, queues and transactions on a local cluster, and checks every answer.

Each caller is a process of its own with a blocking client, unless --processes says otherwise.
"""

import argparse
import asyncio
import json
import multiprocessing
import random
import sys
import time
import uuid
from collections.abc import Callable, Generator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "clients/python/src"), str(ROOT / "tests/support")]
import metalog  # noqa: E402
from local_cluster import LocalCluster  # noqa: E402

ACCOUNTS = 1000
# It yields each call, so that it suits both clients, and returns what is to be checked.
Step = Callable[[Any, str], Generator[Any, Any, Any]]


def add(total: int, amount: int) -> tuple[int, int]:
    return total + amount, total + amount


def by_condition(client: Any, name: str) -> Generator[Any, Any, Any]:
    while True:
        last = yield client.latest(name)
        total = int(last.data) + 1 if last else 1
        try:
            yield client.append(name, str(total), if_last=last.seq if last else 0)
        except metalog.Conflict:
            continue
        return "", total


def one_key(client: Any, name: str) -> Generator[Any, Any, Any]:
    return "", (yield metalog.State(client, name, add, initial=0).apply("k", 1))


def one_release(client: Any, name: str) -> Generator[Any, Any, Any]:
    """As `one_key`, but all processes run each other's operations."""
    return "", (yield metalog.State(client, name, add, initial=0, reducer_id="1").apply("k", 1))


def many_keys(client: Any, name: str) -> Generator[Any, Any, Any]:
    key = str(random.randrange(100_000))
    return key, (yield metalog.State(client, name, add, initial=0).apply(key, 1))


def consume(client: Any, name: str) -> Generator[Any, Any, Any]:
    (job,) = yield metalog.Queue(client, name).take()
    yield job.ack()
    return job.body


def transfer(client: Any, name: str) -> Generator[Any, Any, Any]:
    keys = [str(n) for n in random.sample(range(ACCOUNTS), 2)]
    yield metalog.State(client, name, initial=0).transact(keys, lambda it: ([it[0] - 1, it[1] + 1], None))
    return keys


def check(step: Step, client: metalog.Client, name: str, results: list[Any]) -> None:
    if step is consume:
        assert sorted(results) == list(range(len(results)))
    elif step is transfer:
        balances = dict.fromkeys(map(str, range(ACCOUNTS)), 0)
        for payer, payee in results:
            balances[payer] -= 1
            balances[payee] += 1
        assert all(metalog.State(client, name, initial=0).get(key) == it for key, it in balances.items())
    else:
        totals: dict[str, int] = {}
        for key, total in sorted(results):
            assert total == totals.get(key, 0) + 1
            totals[key] = total


@dataclass
class Share:
    """One process's part of a run."""

    step: Step
    name: str
    engine: str
    callers: int
    begin: float
    end: float

    def run(self) -> list[tuple[float, Any]]:
        time.sleep(max(self.begin - time.monotonic(), 0))
        return asyncio.run(self._run_all())

    async def _run_all(self) -> list[tuple[float, Any]]:
        client = (metalog.Client if self.callers == 1 else metalog.AsyncClient)(self.engine, timeout=60)
        parts = await asyncio.gather(*(self._call_on(client) for _ in range(self.callers)))
        return [done for part in parts for done in part]

    async def _call_on(self, client: Any) -> list[tuple[float, Any]]:
        done = []
        while (began := time.monotonic()) < self.end:
            calls = self.step(client, self.name)
            try:
                call = next(calls)
                while True:
                    try:
                        result = call if self.callers == 1 else await call
                    except metalog.Conflict as conflict:
                        call = calls.throw(conflict)
                    else:
                        call = calls.send(result)
            except StopIteration as end:
                done.append((time.monotonic() - began, end.value))
        return done


def measure(step: Step, callers: int, engines: list[str], arguments: argparse.Namespace) -> str:
    name, client = f"{uuid.uuid4().hex}/", metalog.Client(engines, timeout=60)
    for first in range(0, int(arguments.seconds * 30_000) if step is consume else 0, 1000):
        items = [metalog.Entry(json.dumps({"body": n})) for n in range(first, first + 1000)]
        client.append_batch(name + "/$items", items, hold=True)
    processes = min(callers, arguments.processes or callers)
    with multiprocessing.Pool(processes) as pool:
        begin = time.monotonic() + 0.5
        shares = [
            Share(
                step,
                name,
                engines[n % len(engines)],
                len(range(n, callers, processes)),
                begin,
                begin + arguments.seconds,
            )
            for n in range(processes)
        ]
        done = [it for part in pool.map(Share.run, shares, 1) for it in part]
    rate = len(done) / (time.monotonic() - begin)
    check(step, client, name, [result for _, result in done])
    ms = sorted(1000 * seconds for seconds, _ in done)
    median, p99 = ms[len(ms) // 2], ms[len(ms) * 99 // 100]
    return f"{rate:8.0f}/s  p50 {median:6.1f} ms  p99 {p99:7.1f} ms  max {ms[-1]:7.1f} ms"


RUNS: list[tuple[Step, int, int]] = [
    (by_condition, 64, 3),
    (one_key, 1, 1),
    (one_key, 64, 1),
    (one_key, 64, 3),
    (one_release, 64, 1),
    (one_release, 64, 3),
    (many_keys, 64, 1),
    (many_keys, 192, 3),
    (consume, 1, 1),
    (consume, 32, 1),
    (consume, 32, 3),
    (transfer, 32, 3),
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=3, help="of each run")
    parser.add_argument("--processes", type=int, help="put the callers in so many asyncio processes")
    parser.add_argument("--only", nargs="+", choices=sorted({step.__name__ for step, _, _ in RUNS}))
    arguments = parser.parse_args()
    cluster = LocalCluster("--engines", "3")
    try:
        engines = [node["address"] for node in cluster.nodes("engine")]
        for step, callers, engine_count in RUNS:
            if step.__name__ in (arguments.only or [step.__name__]):
                result = measure(step, callers, engines[:engine_count], arguments)
                print(f"{step.__name__:12} {callers:3} callers, {engine_count} engines {result}", flush=True)
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
