"""The Python SDK's rate and latency from one process, against METALOG_ENDPOINT: `bench.py [SECONDS]`."""

import asyncio
import itertools
import os
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import metalog
from metalog import request

SECONDS = float(sys.argv[1]) if len(sys.argv) > 1 else 3
FUNCTIONS = 1000
REPLAY_RECORDS = 100_000
PREFIX = f"sdk/{os.urandom(4).hex()}/"
TAGS = [f"{PREFIX}{index}" for index in range(FUNCTIONS)]
DATA, LARGE = os.urandom(256), os.urandom(1 << 20)
ids = map(str, itertools.count())

# The main job's mix: two appends to five strong reads.
IS_APPEND = (True, False, False, True, False, False, False)


def mixed(index: int, tag: str) -> request.Request[Any]:
    if IS_APPEND[index % 7]:
        return request.append(tag, DATA, id=next(ids))
    return request.latest(tag)


def single_operations() -> dict[str, tuple[int, Callable[[], request.Request[Any]]]]:
    return {
        "append": (2000, lambda: request.append(TAGS[0], DATA)),
        "latest": (2000, lambda: request.latest(TAGS[0])),
        "append 1 MiB": (50, lambda: request.append(PREFIX + "large", LARGE)),
        "latest 1 MiB": (50, lambda: request.latest(PREFIX + "large")),
    }


@contextmanager
def rate(name: str) -> Iterator[list[int]]:
    count, wall, cpu = [0], time.perf_counter(), time.process_time()
    yield count
    wall, cpu = time.perf_counter() - wall, time.process_time() - cpu
    print(f"{name:<32}{count[0] / wall:>10,.0f} /s   {cpu / count[0] * 1e6:.1f} us of CPU each")


def print_latency(name: str, marks: list[float]) -> None:
    ms = sorted((end - start) * 1000 for start, end in itertools.pairwise(marks))
    print(f"{name:<32}{ms[len(ms) // 2]:>10.2f} ms   p99 {ms[len(ms) * 99 // 100]:.2f} ms")


def blocking(client: metalog.Client) -> None:
    for name, (times, make) in single_operations().items():
        marks = [time.perf_counter()]
        for _ in range(times):
            client.call(make())
            marks.append(time.perf_counter())
        print_latency(f"blocking, one {name}", marks)
    with rate("blocking, gather") as count:
        end = time.perf_counter() + SECONDS
        while time.perf_counter() < end:
            results = client.gather(mixed(index, TAGS[index % FUNCTIONS]) for index in range(7 * FUNCTIONS))
            count[0] += sum(not isinstance(result, metalog.MetalogError) for result in results)
    for _ in range(REPLAY_RECORDS // 1000):
        client.append_batch(PREFIX + "long", [metalog.Entry(DATA)] * 1000)
    with rate("blocking, replay (records)") as count:
        count[0] = sum(1 for _ in client.records(PREFIX + "long"))


async def concurrent(client: metalog.AsyncClient) -> None:
    for name, (times, make) in single_operations().items():
        marks = [time.perf_counter()]
        for _ in range(times):
            await client.call(make())
            marks.append(time.perf_counter())
        print_latency(f"asyncio, one {name}", marks)

    async def function(tag: str, end: float) -> int:
        done = 0
        while time.perf_counter() < end:
            await (client.append(tag, DATA, id=next(ids)) if IS_APPEND[done % 7] else client.latest(tag))
            done += 1
        return done

    with rate(f"asyncio, {FUNCTIONS} tasks") as count:
        count[0] = sum(await asyncio.gather(*(function(tag, time.perf_counter() + SECONDS) for tag in TAGS)))
    with rate("asyncio, replay (records)") as count:
        async for _ in client.records(PREFIX + "long"):
            count[0] += 1
    await client.close()


if __name__ == "__main__":
    blocking(metalog.Client())
    asyncio.run(concurrent(metalog.AsyncClient()))
