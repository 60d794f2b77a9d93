#!/usr/bin/env python3
"""Measures the continuous backup under the main job, with a SeaweedFS on loopback as its store.

cost      runs the closed loop with and without the backup, by turns
disaster  kills the whole cluster, restores it from the store, and compares the records
promote   fills the log to each depth beside a standby, and times its promotion under load
"""

import argparse
import json
import os
import re
import shlex
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import count, product
from pathlib import Path
from typing import Any

from cluster import ROOT, Cluster, fresh_cluster
from seaweed import Seaweed

sys.path.append(str(ROOT / "clients/python/src"))
from metalog import Client

_URLS = (f"s3://backup/{number}" for number in count())


@contextmanager
def _store(options: argparse.Namespace) -> Iterator[None]:
    """It stands for a distant one, so it gets cores and a disk of its own."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[-options.store_cores :])
    store = Seaweed(options.store_data)
    try:
        os.sched_setaffinity(0, cores[: -options.store_cores])
        environment = store.environment()
        os.environ.clear()
        os.environ.update(environment)
        store.make_bucket("backup")
        yield
    finally:
        store.close()
        os.sched_setaffinity(0, cores)


def _status(cluster: Cluster) -> dict[str, Any]:
    status: dict[str, Any] = json.loads(cluster.run("status --json"))
    return status


def _cost(options: argparse.Namespace) -> None:
    rates: dict[bool, list[float]] = {False: [], True: []}
    for backs_up in [False, True] * options.turns:
        up = f"{options.up} --set backup.url={next(_URLS)}" if backs_up else options.up
        with (
            fresh_cluster(options.metalog, options.data, up) as cluster,
            ThreadPoolExecutor() as pool,
        ):
            while backs_up and _status(cluster)["backup"]["catching_up"]:
                time.sleep(0.2)
            load = pool.submit(cluster.bench, f"{options.bench} --seconds {options.seconds}")
            lags = []
            while not load.done():
                lags.append((_status(cluster)["backup"] or {"lag_ms": 0})["lag_ms"] / 1000)
                time.sleep(1)
            result = load.result()
        rates[backs_up].append(result["steps_per_s"])
        print(
            f"{'with' if backs_up else 'without'}: {result['steps_per_s']:.0f} steps/s,",
            f"{result['server_cpu_us_per_step']:.1f} us, append p99 {result['append_ms']['p99']:.1f} ms,",
            f"lag each second: {' '.join(f'{lag:.1f}' for lag in lags)}" if backs_up else "",
            flush=True,
        )
    print(f"ratio {statistics.median(rates[True]) / statistics.median(rates[False]):.3f}")


def _records(cluster: Cluster, after: int, upto: int) -> list[dict[str, Any]]:
    lines = cluster.run(f"read --json --after {after} --upto {upto}").splitlines()
    return [record for record in map(json.loads, lines) if not record["tag"].startswith("customer/")]


def _work_until_the_end(cluster: Cluster, options: argparse.Namespace) -> list[tuple[float, int]]:
    """Returns the tail at many moments, of which the last is that of the disaster."""
    nodes = _status(cluster)["nodes"]
    tails: list[tuple[float, int]] = []
    command = [str(cluster.metalog), "bench", "--dir", str(cluster.folder), "--rate", str(options.rate)]
    command += ["--hold", "--trim", str(options.seconds / 3), "--seconds", "1000"]
    engines = [node["address"] for node in nodes if node["role"] == "engine"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as load, Client(engines) as client:
        try:
            began, victims = time.monotonic(), ["storage1"]
            while (passed := time.monotonic() - began) < options.seconds:
                if victims and passed > options.seconds - options.kill_before:
                    cluster.kill(victims.pop())
                client.append(f"customer/{len(tails)}", "an address")
                client.erase(f"customer/{len(tails)}")
                tails.append((time.monotonic(), client.tail()))
                time.sleep(0.05)
            cluster.kill(*(node["name"] for node in nodes if node["name"] != "storage1"))
            return [*tails, (time.monotonic(), sys.maxsize)]
        finally:
            load.kill()


def _disaster(options: argparse.Namespace) -> None:
    url = next(_URLS)
    up = f"{options.up} --set backup.url={url}"
    with fresh_cluster(options.metalog, options.data, up) as lost:
        tails = _work_until_the_end(lost, options)
        restored = Cluster(options.metalog, lost.folder / "restored")
        try:
            began = time.monotonic()
            restored.run(f"restore {url} {options.up}")
            restored.run("up")
            took = time.monotonic() - began
            tail = int(restored.run("tail"))
            lost.run("up")  # Only now, or its backup would go on.
            after = _status(lost)["trimmed_before"] - 1
            upto = min(tail, after + options.most_compared)
            records = _records(restored, after, upto)
            assert records and records == _records(lost, after, upto), "the records differ"
        finally:
            restored.run("down", check=False)
    loss = tails[-1][0] - max(moment for moment, then in tails if then <= tail)
    print(
        f"lost at most {loss:.2f} s, restored in {took:.1f} s, {len(records)} records are equal", flush=True
    )


def _await_standby(standby: Cluster, url: str) -> None:
    check = [str(standby.metalog), "promote", url, "--check", "--dir", str(standby.folder)]
    while True:
        said = subprocess.run(check, capture_output=True, text=True, check=False).stdout
        if (lag := re.search(r"([\d.]+) s behind", said)) and float(lag[1]) < 3:
            return
        time.sleep(0.5)


def _promote(options: argparse.Namespace, fill_seconds: int, flag: str) -> None:
    url = next(_URLS)
    up = f"{options.up} --set backup.url={url}"
    with fresh_cluster(options.metalog, options.data, up) as old, ExitStack() as ending:

        def start(cluster: Cluster, words: str) -> subprocess.Popen[bytes]:
            command = [str(options.metalog), *shlex.split(words), "--dir", str(cluster.folder)]
            process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            ending.enter_context(process)
            ending.callback(process.kill)
            return process

        new = Cluster(options.metalog, old.folder / "standby")
        ending.callback(new.run, "down", check=False)
        while _status(old)["backup"]["catching_up"]:
            time.sleep(0.2)
        standby = start(new, f"standby {url} {up}")
        old.bench(f"{options.bench} --hold --seconds {fill_seconds}")
        start(old, f"bench --rate {options.rate} --hold --seconds 1000")
        while _status(old)["backup"]["lag_ms"] > 3000:
            time.sleep(0.2)
        time.sleep(3)
        _await_standby(new, url)
        if flag:
            old.kill(*(node["name"] for node in _status(old)["nodes"]))
        began = time.monotonic()
        new.run(f"promote {url} {flag}")
        decided = time.monotonic() - began
        assert standby.wait() == 0
        finished = time.monotonic() - began
        new.run("up")
        nodes = _status(new)["nodes"]
        with Client([node["address"] for node in nodes if node["role"] == "engine"], timeout=60) as client:
            tail = client.tail()
            for number in range(500):  # They reach every shard.
                client.append(f"after/{number}", "x", if_last=0)
        print(
            f"{flag or 'planned'} at {tail / 1e6:.1f}M records: decided after {decided:.1f} s,",
            f"folders ready after {finished:.1f} s, served after {time.monotonic() - began:.1f} s",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("jobs", nargs="+", choices=["cost", "disaster", "promote"])
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument(
        "--kill-before", type=float, default=2, help="seconds from a node's death to the disaster"
    )
    parser.add_argument("--most-compared", type=int, default=500_000, help="records")
    parser.add_argument("--depths", type=int, nargs="+", default=[2, 30], help="seconds of the closed loop")
    parser.add_argument("--up", default="", help="flags of `metalog up`")
    parser.add_argument("--bench", default="", help="flags of `metalog bench`, for the closed loop")
    parser.add_argument(
        "--rate", type=int, default=100_000, help="steps a second before the disaster or promotion"
    )
    parser.add_argument("--store-cores", type=int, default=1)
    parser.add_argument("--store-data", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--metalog", type=Path, default=ROOT / "build/bin/metalog")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    options = parser.parse_args()
    with _store(options):
        if "cost" in options.jobs:
            _cost(options)
        for _ in range(options.turns if "disaster" in options.jobs else 0):
            _disaster(options)
        for seconds, flag in product(options.depths if "promote" in options.jobs else [], ("", "--force")):
            _promote(options, seconds, flag)


if __name__ == "__main__":
    main()
