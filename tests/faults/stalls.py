#!/usr/bin/env python3
"""Measures how long clients wait when a node fails under load, and counts the failovers of a calm cluster."""

import argparse
import statistics
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from random import Random

import faults
from cluster import Cluster, Failed, Node, add_cluster_options, log, open_cluster
from load import Recorder, check

KINDS = ["storage node", "leading sequencer", "following sequencer"]
_OUTAGE_S = 1.5
_RECOVERY_S = 1.5


@dataclass(frozen=True)
class Call:
    start_ns: int
    wait_ms: float
    shard: int


@dataclass(frozen=True)
class Period:
    name: str
    start_ns: int
    end_ns: int
    hit_shards: frozenset[int]  # Those whose work may wait.


def read_calls(history: Path, shard_count: int) -> Iterator[Call]:
    shard_of: dict[str, int] = {}
    with history.open() as lines:
        for words in map(str.split, lines):
            if words[:2] == ["#", "slot"]:
                shard_of[f"tag={words[2]}"] = int(words[3]) % shard_count
            elif words[0] in ("append", "read") and words[4] in shard_of:
                yield Call(int(words[1]), (int(words[2]) - int(words[1])) / 1e6, shard_of[words[4]])


def failovers(cluster: Cluster) -> int:
    status = cluster.status()
    return int(status["term"] + sum(shard["epoch"] for shard in status["shards"]))


def choose_victim(cluster: Cluster, kind: str, random: Random) -> tuple[Node, frozenset[int]]:
    shards = cluster.status()["shards"]
    leader = cluster.leader()
    if kind == "leading sequencer":
        return leader, frozenset(shard["id"] for shard in shards)
    if kind == "following sequencer":
        return random.choice(
            [node for node in cluster.of_role("sequencer") if node is not leader]
        ), frozenset()
    name = random.choice(shards)["primary"]
    return cluster.named(name), frozenset(shard["id"] for shard in shards if shard["primary"] == name)


def disturb(cluster: Cluster, kind: str, fault: faults.Fault, random: Random) -> list[Period]:
    victim, hit_shards = choose_victim(cluster, kind, random)
    log(f"{fault.__name__} {victim.name} ({kind})")
    # The calls that are in flight when the fault comes wait longest.
    start = time.time_ns() - 50_000_000
    for seconds in fault(faults.Scene(cluster, [victim], random, _OUTAGE_S)):
        time.sleep(seconds)
    healed = time.time_ns()
    cluster.wait_until_healthy()
    time.sleep(_RECOVERY_S)
    name = f"{kind}: {fault.__name__}"
    periods = [
        Period(name, start, healed, hit_shards),
        Period(f"{name}, back", healed, time.time_ns(), hit_shards),
    ]
    time.sleep(0.1)
    return periods


def summarise(waits: list[float]) -> str:
    if len(waits) < 2:
        return f"{'-':>8}{'-':>8}"
    return f"{statistics.quantiles(waits, n=100, method='inclusive')[98]:8.1f}{max(waits):8.1f}"


def report(periods: list[Period], calls: list[Call]) -> None:
    print(f"{'waits in ms, appends and reads':44}{'its work':>16}{'other work':>16}")
    print(f"{'':44}{'p99':>8}{'max':>8}{'p99':>8}{'max':>8}")
    for name in dict.fromkeys(period.name for period in periods):
        waits: dict[bool, list[float]] = {True: [], False: []}
        for period in (period for period in periods if period.name == name):
            for call in calls:
                if period.start_ns <= call.start_ns < period.end_ns:
                    waits[call.shard in period.hit_shards].append(call.wait_ms)
        print(f"{name:44}{summarise(waits[True])}{summarise(waits[False])}", flush=True)


def stay_calm(cluster: Cluster, seconds: float) -> Period:
    time.sleep(2)
    start, failovers_before = time.time_ns(), failovers(cluster)
    time.sleep(seconds)
    calm = Period("calm", start, time.time_ns(), frozenset())
    log(f"failovers and elections in {seconds} calm seconds: {failovers(cluster) - failovers_before}")
    time.sleep(0.1)
    return calm


def disturb_all(cluster: Cluster, arguments: argparse.Namespace) -> list[Period]:
    periods = [stay_calm(cluster, arguments.calm)]
    random = Random(arguments.seed)
    for kind in KINDS * arguments.repeats:
        for fault in [faults.kill, faults.pause, faults.stutter]:
            periods += disturb(cluster, kind, fault, random)
    return periods


def measure(
    cluster: Cluster,
    arguments: argparse.Namespace,
    scenario: Callable[[Cluster, argparse.Namespace], list[Period]],
) -> None:
    bench_output = cluster.client.folder / "bench.log"
    start = time.monotonic()
    bench = cluster.client.start(["bench", "--rate", str(arguments.rate), "--seconds", "10000"], bench_output)
    probe = Recorder(cluster.client, arguments.seed, 4000, "--probe")
    try:
        periods = scenario(cluster, arguments)
        probe.finish()
        if bench.poll() is not None:
            raise Failed(f"the load ended before the faults did: {bench_output.read_text()}")
    finally:
        probe.abandon()
        bench.kill()
        bench.wait()
    log(f"the load was {cluster.status()['tail'] / (time.monotonic() - start):.0f} appends a second")
    report(periods, list(read_calls(probe.path, arguments.shards)))
    check(cluster.client)


def parse_arguments(description: str | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_cluster_options(parser)
    parser.add_argument("--seed", type=int, default=1, help="draws the victims")
    parser.add_argument("--rate", type=int, default=20000, help="steps a second of `metalog bench`")
    parser.add_argument("--calm", type=float, default=10, help="seconds without a fault, at the start")
    parser.add_argument("--repeats", type=int, default=3, help="how often each fault comes")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments(__doc__)
    return open_cluster(arguments, lambda cluster: measure(cluster, arguments, disturb_all), own_disks=False)


if __name__ == "__main__":
    sys.exit(main())
