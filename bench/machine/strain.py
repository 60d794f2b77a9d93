#!/usr/bin/env python3
"""Strains a fresh local cluster near its peak, and prints how each second went.

The peak is the rate of a closed loop. Each scenario then offers a share of it in an open loop, and begins its
trouble after three seconds. Latencies are in ms, by the second in which the operation began. "Its work" is
that of the shards whose primaries the trouble hits, and the other figures leave it out. For example:

    strain.py --up "--cores 32" killed-storage flood
"""

import argparse
import json
import os
import signal
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import ROLES, ROOT, Cluster, fresh_cluster

Json = dict[str, Any]

_WARMUP_S = 3
_CALM_S = 3
_DOWN_S = 1.5
_STUTTER_S = 6
_FLOOD = 3


def _signal(nodes: list[Json], number: signal.Signals) -> None:
    for node in nodes:
        os.kill(node["pid"], number)


def _kill(cluster: Cluster, nodes: list[Json]) -> None:
    _signal(nodes, signal.SIGKILL)
    time.sleep(_DOWN_S)
    cluster.run("up")


def _pause(_: Cluster, nodes: list[Json], seconds: float = _DOWN_S) -> None:
    _signal(nodes, signal.SIGSTOP)
    time.sleep(seconds)
    _signal(nodes, signal.SIGCONT)


def _stutter(cluster: Cluster, nodes: list[Json]) -> None:
    for _ in range(10 * _STUTTER_S):
        _pause(cluster, nodes, 0.06)
        time.sleep(0.04)


def _victims(status: Json, kind: str) -> list[Json]:
    if kind == "shard":
        return [node for node in status["nodes"] if node["name"] in status["shards"][0]["replicas"]]
    role = "sequencer" if kind in ("leader", "follower") else kind
    fitting = [node for node in status["nodes"] if node["role"] == role]
    return [node for node in fitting if bool(node.get("leader")) == (kind == "leader")][:1]


_FAULTS: dict[str, Callable[[Cluster, list[Json]], None]] = {
    "killed": _kill,
    "paused": _pause,
    "stuttering": _stutter,
}
_SCENARIOS = {
    f"{name}-{victim}": (fault, victim)
    for name, fault in _FAULTS.items()
    for victim in ("storage", "shard", "relay", "follower", "leader")
}


def _memory_mb(cluster: Cluster) -> str:
    return "+".join(f"{cluster.metrics(role)['process_resident_memory_bytes'] / 1e6:.0f}" for role in ROLES)


def _status(cluster: Cluster) -> Json:
    status: Json = json.loads(cluster.run("status --json"))
    return status


def _epochs(status: Json) -> int:
    return sum(shard["epoch"] for shard in status["shards"])


def _strain(cluster: Cluster, scenario: str, flags: str) -> None:
    before = _status(cluster)
    fault, kind = _SCENARIOS.get(scenario, (None, ""))
    victims = _victims(before, kind)
    names = [node["name"] for node in victims]
    flags += "".join(
        f" --focus-shard {shard['id']}" for shard in before["shards"] if shard["primary"] in names
    )
    with ThreadPoolExecutor() as pool:
        load = pool.submit(cluster.bench, f"{flags} --warmup {_WARMUP_S} --window 1", check=False)
        time.sleep(_WARMUP_S + _CALM_S - 0.1)
        memory = _memory_mb(cluster)
        if fault is not None:
            fault(cluster, victims)
        result = load.result()
    after = _status(cluster)
    print(
        f"{scenario}: {result['wrong_answers']} wrong, {result['errors']} errors, {result['shed']} shed, "
        f"{result['retries']} retries, {_epochs(after) - _epochs(before)} epochs, "
        f"{after['term'] - before['term']} terms; MB by role from {memory} to {_memory_mb(cluster)}"
    )
    for trouble in [*result["wrong_examples"][:1], result["first_error"]]:
        if trouble:
            print(" ", trouble)
    _print_seconds(result)


def _print_seconds(result: Json) -> None:
    def row(name: str, figures: Iterable[float]) -> None:
        print(f"  {name}:", *(f"{figure:.0f}" for figure in figures), flush=True)

    def longest(windows: Iterable[Json]) -> Iterable[float]:
        return (max(window["append_ms"]["max"], window["read_ms"]["max"]) for window in windows)

    rates, ticks = result["timeline"]["steps_per_s"], 1000 // result["timeline"]["tick_ms"]
    windows = [window.get("rest", window) for window in result["windows"]]
    row("1,000 steps", (sum(rates[i * ticks : (i + 1) * ticks]) / ticks / 1000 for i in range(len(windows))))
    row("append p99", (window["append_ms"]["p99"] for window in windows))
    row("read p99", (window["read_ms"]["p99"] for window in windows))
    row("longest", longest(windows))
    if "focus" in result:
        row("its work's longest", longest(window["focus"] for window in result["windows"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=["calm", "flood", *_SCENARIOS])
    parser.add_argument("--up", default="", help="flags of `metalog up`")
    parser.add_argument("--bench", default="--trim 8 --threads 8", help="more flags of `metalog bench`")
    parser.add_argument("--functions", type=int, default=20_000, help="of the closed loop")
    parser.add_argument("--peak", type=float, help="steps a second, if they are known")
    parser.add_argument("--share", type=float, default=0.7, help="of the peak that is offered")
    parser.add_argument("--flood-seconds", type=int, default=30)
    parser.add_argument("--after", type=int, default=10, help="seconds to go on for after the trouble")
    parser.add_argument("--metalog", type=Path, default=ROOT / "build/bin/metalog")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    options = parser.parse_args()
    peak = options.peak
    if peak is None:
        with fresh_cluster(options.metalog, options.data, options.up) as cluster:
            peak = cluster.bench(f"{options.bench} --functions {options.functions} --warmup 3 --seconds 4")[
                "steps_per_s"
            ]
        print(f"peak: {peak:.0f} steps/s", flush=True)
    for scenario in options.scenarios:
        flooded = options.flood_seconds if scenario == "flood" else 0
        flags = f"{options.bench} --rate {options.share * peak} --seconds {_CALM_S + flooded + options.after}"
        if flooded:
            flags += f" --burst-rate {_FLOOD * peak} --burst-at {_CALM_S} --burst-seconds {flooded}"
        with fresh_cluster(options.metalog, options.data, options.up) as cluster:
            _strain(cluster, scenario, flags)


if __name__ == "__main__":
    main()
