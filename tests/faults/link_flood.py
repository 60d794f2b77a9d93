#!/usr/bin/env python3
"""Measures loaders that each send one batch at a time, of records with further tags, and a bystander."""

import argparse
import itertools
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import stalls
from cluster import Cluster, add_cluster_options, log, open_cluster

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "clients/python/src"))
import metalog


def timed_calls(endpoint: str, name: str, entries: list[metalog.Entry], end: float) -> Iterator[float]:
    """Yields the seconds that each batch took, for those that got through before the end."""
    with metalog.Client(endpoint) as client:
        for number in itertools.count():
            start = time.monotonic()
            try:
                client.append_batch(f"{name}/{number}", entries, timeout=max(end - start, 0.001))
                yield time.monotonic() - start
            except metalog.MetalogError:
                pass
            if time.monotonic() >= end:
                return


def flood(cluster: Cluster, arguments: argparse.Namespace, loaders: int) -> None:
    endpoints = itertools.cycle(map(cluster.endpoint, cluster.of_role("engine")))
    batch = [
        metalog.Entry(b"small", str(i), [f"also/{i}/{k}" for k in range(arguments.tags)])
        for i in range(arguments.records)
    ]
    work = {f"{loaders}/{i}": batch for i in range(loaders)} | {f"{loaders}/bystander": batch[:1]}
    failovers, end = stalls.failovers(cluster), time.monotonic() + arguments.seconds
    with ThreadPoolExecutor(len(work)) as pool:
        calls = [timed_calls(next(endpoints), name, entries, end) for name, entries in work.items()]
        *loads, bystander = pool.map(lambda times: sorted(times), calls)
    rate = sum(map(len, loads)) * arguments.records / arguments.seconds
    waits = stalls.summarise([seconds * 1000 for seconds in bystander])
    cluster.wait_until_healthy()
    log(
        f"{loaders} loaders: {rate:.0f} records/s, {stalls.failovers(cluster) - failovers} failovers; "
        f"the bystander made {len(bystander)} appends, with p99 and max in ms of {waits}"
    )


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_cluster_options(parser)
    parser.set_defaults(no_sandbox=True)
    parser.add_argument("--loaders", type=int, nargs="+", default=[8, 96], help="a run for each number")
    parser.add_argument("--records", type=int, default=1000, help="in a batch")
    parser.add_argument("--tags", type=int, default=3, help="further tags of each record")
    parser.add_argument("--seconds", type=float, default=10, help="of each run")
    arguments = parser.parse_args()

    def flood_all(cluster: Cluster) -> None:
        for loaders in arguments.loaders:
            flood(cluster, arguments, loaders)

    return open_cluster(arguments, flood_all)


if __name__ == "__main__":
    sys.exit(main())
