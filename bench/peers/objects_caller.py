"""As objects.js, for the Python SDK under asyncio."""

import asyncio
import itertools
import json
import sys
import time
from typing import Any

import metalog

_, ADDRESS, JOB = sys.argv[1:4]
NAMES, BYTES, BATCH, IN_FLIGHT, FIRST_NUMBER = map(int, sys.argv[4:9])
WARMUP_SECONDS, SECONDS = map(float, sys.argv[9:])
PAD = "x" * BYTES
seen: set[object] = set()


def check_new(value: object) -> None:
    assert value not in seen
    seen.add(value)


def add(state: Any, amount: int) -> tuple[Any, int]:
    return {"total": state["total"] + amount, "pad": PAD}, state["total"] + amount


async def main() -> None:
    client = metalog.AsyncClient(ADDRESS, timeout=60)
    counters = metalog.State(client, "counter/", add, initial={"total": 0}, reducer_id="1")

    async def key(name: int, number: int) -> None:
        check_new((name, await counters.apply(str(name), 1, id=str(number))))

    async def queue(name: int, number: int) -> None:
        jobs = metalog.Queue(client, f"queue/{name}")
        puts = {str(it): {"number": it, "pad": PAD} for it in range(number * BATCH, (number + 1) * BATCH)}
        in_bulk = BATCH > 1
        if in_bulk:
            await jobs.put_many([metalog.NewJob(body, id) for id, body in puts.items()])
        else:
            await all_of([jobs.put(body, id=id) for id, body in puts.items()])
        left = BATCH
        while left:
            taken = await jobs.take(left, wait=5)
            for job in taken:
                check_new(job.body["number"])
            await (jobs.ack_many(taken) if in_bulk else all_of([job.ack() for job in taken]))
            left -= len(taken)

    async def lock(name: int, _: int) -> None:
        async with metalog.Lock(client, f"lock/{name}") as fence:
            check_new(fence)

    async def loop() -> None:
        for number in numbers:
            began = time.monotonic()
            await {"key": key, "queue": queue, "lock": lock}[JOB](number * 7919 % NAMES, number)
            latencies.append(1000 * (time.monotonic() - began))

    numbers = itertools.count(FIRST_NUMBER)
    latencies: list[float] = []
    loops = asyncio.gather(*(loop() for _ in range(IN_FLIGHT)))
    await asyncio.wait([loops], timeout=WARMUP_SECONDS)
    print("measuring", flush=True)
    latencies.clear()
    began = time.monotonic()
    await asyncio.wait([loops], timeout=SECONDS)
    if not loops.done():
        rate, ms = len(latencies) * BATCH / (time.monotonic() - began), sorted(latencies)
        print(json.dumps({"rate": rate, "p50": ms[len(ms) // 2], "p99": ms[len(ms) * 99 // 100]}), flush=True)
    await loops


async def all_of(calls: list[Any]) -> None:
    await (calls[0] if len(calls) == 1 else asyncio.gather(*calls))


asyncio.run(main())
