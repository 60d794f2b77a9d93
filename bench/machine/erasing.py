#!/usr/bin/env python3
"""Erases many customers as one job beside the main job, and prints what that does to the main job's p99."""

import argparse
import asyncio
import json
import statistics
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import ROOT, Cluster, fresh_cluster
from local_cluster import files_with

sys.path.append(str(ROOT / "clients/python/src"))
from metalog import AsyncClient, Client, MetalogError, request

_WARMUP_S = 2
_CALM_S = 8
_SECRET = b"a customer's address"


def _engines(cluster: Cluster) -> list[str]:
    nodes = json.loads(cluster.run("status --json"))["nodes"]
    return [node["address"] for node in nodes if node["role"] == "engine"]


def _check(results: list[Any]) -> None:
    for result in results:
        if isinstance(result, MetalogError):
            raise result


def _gathered(cluster: Cluster, tags: list[str]) -> None:
    with Client(_engines(cluster)) as client:
        began = time.monotonic()
        _check(client.gather(request.erase(tag) for tag in tags[:-1]))
        print(f"erased after {time.monotonic() - began:.1f} s")
        client.erase(tags[-1], wait=True)


def _one_by_one(cluster: Cluster, tags: list[str]) -> None:
    with Client(_engines(cluster)) as client:
        for tag in tags:
            client.erase(tag, wait=tag == tags[-1])


def _each_waiting(cluster: Cluster, tags: list[str]) -> None:
    async def erase_all() -> None:
        async with AsyncClient(_engines(cluster), timeout=120) as client:
            await asyncio.gather(*(client.erase(tag, wait=True) for tag in tags))

    asyncio.run(erase_all())


_JOBS: dict[str, Callable[[Cluster, list[str]], None]] = {
    "none": lambda *_: time.sleep(_CALM_S),  # The p99 also moves as the log grows.
    "gathered": _gathered,
    "one-by-one": _one_by_one,
    "each-waiting": _each_waiting,
}


def _measure(cluster: Cluster, job: str, options: argparse.Namespace) -> None:
    tags = [f"customer/{number}" for number in range(options.customers)]
    with Client(_engines(cluster)) as client:
        _check(client.gather(request.append(tag, _SECRET * 10, also=["orders"]) for tag in tags))
    flags = f"{options.bench} --warmup {_WARMUP_S} --seconds {_CALM_S + options.seconds} --window 1"
    with ThreadPoolExecutor() as pool:
        load = pool.submit(cluster.bench, flags, check=False)
        time.sleep(_WARMUP_S + _CALM_S)
        began = time.monotonic()
        _JOBS[job](cluster, tags)
        took = time.monotonic() - began
        result = load.result()
    print(
        f"{job}: purged after {took:.1f} s, {len(files_with(cluster.folder, _SECRET))} files have the data;",
        f"beside it {result['wrong_answers']} wrong answers and {result['errors']} errors",
    )
    for kind in ("append", "read"):
        p99s = [window[f"{kind}_ms"]["p99"] for window in result["windows"]]
        calm, during = p99s[: _CALM_S - 1], p99s[_CALM_S - 1 : _CALM_S + int(took) + 1]
        for name, part in (("calm", calm), ("in the job", during)):
            print(f"  {kind} p99, {name}: median {statistics.median(part):.1f} ms, worst {max(part):.1f}")
        print("    by the second:", *(f"{p99:.0f}" for p99 in p99s))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jobs", nargs="+", choices=_JOBS)
    parser.add_argument("--customers", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=15, help="of load from the job's start")
    parser.add_argument("--up", default="", help="flags of `metalog up`")
    parser.add_argument("--bench", default="--rate 30000 --threads 1", help="flags of `metalog bench`")
    parser.add_argument("--metalog", type=Path, default=ROOT / "build/bin/metalog")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    options = parser.parse_args()
    for job in options.jobs:
        with fresh_cluster(options.metalog, options.data, options.up) as cluster:
            _measure(cluster, job, options)


if __name__ == "__main__":
    main()
