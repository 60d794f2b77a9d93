#!/usr/bin/env python3
"""Strains a fresh local cluster near its peak, and prints a line for each second.

The peak is the rate of a closed loop. Each scenario then offers a share of it in an open loop, and begins its
trouble after three seconds. Latencies are in ms, by the second in which the operation began. For example:

    strain.py --up "--cores 32" killed-storage flood
"""

import argparse
import json
import os
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import ROLES, ROOT, Cluster, fresh_cluster

_WARMUP_S = 2
_CALM_S = 3
_DOWN_S = 1.5
_FLOOD = 3


def _pid(cluster: Cluster, wanted: Callable[[dict[str, Any]], object]) -> int:
    return next(
        int(node["pid"]) for node in json.loads(cluster.run("status --json"))["nodes"] if wanted(node)
    )


def _kill(cluster: Cluster, pid: int) -> None:
    os.kill(pid, signal.SIGKILL)
    time.sleep(_DOWN_S)
    cluster.run("up")


def _pause(_: Cluster, pid: int) -> None:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(_DOWN_S)
    os.kill(pid, signal.SIGCONT)


_VICTIMS: dict[str, Callable[[dict[str, Any]], object]] = {
    "storage": lambda node: node["role"] == "storage",
    "relay": lambda node: node["role"] == "relay",
    "follower": lambda node: node["role"] == "sequencer" and not node["leader"],
    "leader": lambda node: node["role"] == "sequencer" and node["leader"],
}
_FAULTS = {"killed": _kill, "paused": _pause}
_SCENARIOS = ["calm", "flood", *(f"{fault}-{victim}" for fault in _FAULTS for victim in _VICTIMS)]


def _memory_mb(cluster: Cluster) -> float:
    return sum(cluster.metrics(role)["process_resident_memory_bytes"] for role in ROLES) / 1e6


def _strain(cluster: Cluster, scenario: str, flags: str) -> None:
    fault, _, victim = scenario.partition("-")
    pid = _pid(cluster, _VICTIMS[victim]) if victim else None
    with ThreadPoolExecutor() as pool:
        load = pool.submit(cluster.bench, f"{flags} --warmup {_WARMUP_S} --window 1")
        time.sleep(_WARMUP_S + _CALM_S - 0.1)
        before = _memory_mb(cluster)
        if pid is not None:
            _FAULTS[fault](cluster, pid)
        result = load.result()
    print(
        f"{scenario}: {result['wrong_answers']} wrong, {result['errors']} errors, {result['shed']} shed, ",
        end="",
    )
    print(f"{result['retries']} retries; servers' memory from {before:.0f} to {_memory_mb(cluster):.0f} MB")
    print("   s  steps/s  append p99/max  read p99/max")
    rates, ticks = result["timeline"]["steps_per_s"], 1000 // result["timeline"]["tick_ms"]
    for second, window in enumerate(result["windows"]):
        steps = sum(rates[second * ticks : (second + 1) * ticks]) // ticks
        print(f"{second:4} {steps:8}", _tail(window["append_ms"]), _tail(window["read_ms"]))


def _tail(latency: dict[str, Any]) -> str:
    return f"{latency['p99']:9.1f}/{latency['max']:<5.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=_SCENARIOS)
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
