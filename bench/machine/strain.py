#!/usr/bin/env python3
"""Strains a fresh local cluster near its peak, and prints how each second went and which bounds it kept.

The peak is the rate of a closed loop. Each scenario then offers a share of it in an open loop, and begins its
trouble after four seconds. Latencies are in ms, by the second in which the operation began. "Its work" is
that of the shards whose primaries the trouble hits, and the other figures leave it out. `in-a-row` pauses one
of a shard's nodes, kills the next and wipes the third. For example:

    strain.py --up "--cores 32" killed-storage flood
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import ROLES, ROOT, Cluster, fresh_cluster

sys.path.append(str(ROOT / "bench/scale"))
from bounds import FLOOD_TIMES_PEAK, UNMOVED, Json, Trouble, Verdict, late_seconds

_WARMUP_S = 10  # Longer than the log is kept, so that memory has settled.
_CALM_S = 4
_DOWN_S = 1.5
_STUTTER_S = 6
_BETWEEN_FAULTS_S = 7
_MOST_LATE_S = 0.3
_MEMORY_BACK_S = 60
_FLOOD_CONNECTIONS = 70


def _signal(nodes: list[Json], number: signal.Signals) -> None:
    for node in nodes:
        os.kill(node["pid"], number)


def _kill(cluster: Cluster, nodes: list[Json]) -> None:
    _signal(nodes, signal.SIGKILL)
    time.sleep(_DOWN_S)
    cluster.run("up")


def _wipe(cluster: Cluster, nodes: list[Json]) -> None:
    _signal(nodes, signal.SIGKILL)
    time.sleep(_DOWN_S)
    for node in nodes:
        shutil.rmtree(cluster.data_of(node["name"]))
    cluster.run("up")


def _pause(_: Cluster, nodes: list[Json], seconds: float = _DOWN_S) -> None:
    _signal(nodes, signal.SIGSTOP)
    time.sleep(seconds)
    _signal(nodes, signal.SIGCONT)


def _stutter(cluster: Cluster, nodes: list[Json]) -> None:
    for _ in range(10 * _STUTTER_S):
        _pause(cluster, nodes, 0.06)
        time.sleep(0.04)


def _in_a_row(cluster: Cluster, nodes: list[Json]) -> None:
    _pause(cluster, nodes[:1])
    time.sleep(_BETWEEN_FAULTS_S)
    _kill(cluster, nodes[1:2])
    time.sleep(_BETWEEN_FAULTS_S)
    _wipe(cluster, nodes[2:3])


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
} | {"wiped-storage": (_wipe, "storage"), "in-a-row": (_in_a_row, "shard")}


def _memory_mb(cluster: Cluster) -> dict[str, float]:
    return {role: cluster.metrics(role)["process_resident_memory_bytes"] / 1e6 for role in ROLES}


def _status(cluster: Cluster) -> Json:
    status: Json = json.loads(cluster.run("status --json"))
    return status


def _epochs(status: Json) -> int:
    return sum(shard["epoch"] for shard in status["shards"])


def _is_whole(cluster: Cluster) -> bool:
    try:
        cluster.run("status --check")
    except subprocess.CalledProcessError:
        return False
    return True


def _judge(scenario: str, result: Json, length: float, peak: float) -> list[Verdict]:
    trouble = Trouble(result, _CALM_S, _CALM_S, _CALM_S + length)
    match scenario.split("-"):
        case ["flood"]:
            return trouble.flood(peak)
        case ["in", "a", "row"]:
            timeline = result["timeline"]
            late = late_seconds(timeline["arrivals"], timeline["timely"], timeline["tick_ms"] / 1000)
            return [Verdict(late <= _MOST_LATE_S, f"at most {_MOST_LATE_S} late seconds: {late:.3f}")]
        case ["calm"]:
            return trouble.near_calm("with no fault", "p99", "p999")
        case ["stuttering", _]:
            return trouble.slow_node()
        case [_, "shard"]:
            return trouble.paused_shard()
        case [_, "leader"]:
            return trouble.lost_leader()
    return trouble.lost_node()


def _strain(cluster: Cluster, scenario: str, options: argparse.Namespace) -> None:
    before = _status(cluster)
    fault, kind = _SCENARIOS.get(scenario, (None, ""))
    victims = _victims(before, kind)
    names = [node["name"] for node in victims if fault is not _in_a_row]
    floods = scenario == "flood"
    lengths = {"flood": options.flood_seconds, "in-a-row": 3 * _DOWN_S + 2 * _BETWEEN_FAULTS_S}
    length = lengths.get(scenario, _DOWN_S)
    seconds = int(_CALM_S + length + (options.after or (_MEMORY_BACK_S if floods else 10)))
    start = time.time() + 1
    flags = f"{options.bench} --rate {options.share * options.peak} --seconds {seconds} --window 1"
    flags += f" --start-at {start} --warmup {_WARMUP_S}"
    flags += "".join(
        f" --focus-shard {shard['id']}" for shard in before["shards"] if shard["primary"] in names
    )
    if floods:
        flags += (
            f" --burst-rate {FLOOD_TIMES_PEAK * options.peak} --burst-at {_CALM_S} --burst-seconds {length}"
            f" --connections {_FLOOD_CONNECTIONS}"
        )

    def now() -> float:
        return time.time() - start - _WARMUP_S

    verdicts = []
    with ThreadPoolExecutor() as pool:
        load = pool.submit(cluster.bench, flags, check=False)
        time.sleep(_CALM_S - 0.5 - now())
        memory = _memory_mb(cluster)
        time.sleep(max(0, _CALM_S - now()))
        if fault is not None:
            fault(cluster, victims)
        if kind == "storage" or fault is _in_a_row:
            while not _is_whole(cluster) and now() < seconds:
                time.sleep(0.2)
            ended = f"it is whole again under load, by {seconds} s: at {now():.1f}"
            verdicts.append(Verdict(now() < seconds, ended))
        if floods:
            time.sleep(max(0, seconds - 0.5 - now()))
            for role, mb in _memory_mb(cluster).items():
                back = f"{role} memory is back within {UNMOVED} times {memory[role]:.0f} MB: {mb:.0f}"
                verdicts.append(Verdict(mb <= UNMOVED * memory[role], back))
        result = load.result()
    after = _status(cluster)
    print(
        f"{scenario}: {result['wrong_answers']} wrong, {result['errors']} errors, {result['shed']} shed, "
        f"{result['retries']} retries, {_epochs(after) - _epochs(before)} epochs, "
        f"{after['term'] - before['term']} terms, {result['functions']} functions"
    )
    for trouble in [*result["wrong_examples"][:1], result["first_error"]]:
        if trouble:
            print(" ", trouble)
    _print_seconds(result)
    for verdict in _judge(scenario, result, length, options.peak) + verdicts:
        print(" ", verdict, flush=True)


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
    parser.add_argument(
        "--after", type=int, help="seconds to go on for after the trouble (10, and 60 after a flood)"
    )
    parser.add_argument("--metalog", type=Path, default=ROOT / "build/bin/metalog")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    options = parser.parse_args()
    if options.peak is None:
        with fresh_cluster(options.metalog, options.data, options.up) as cluster:
            closed_loop = f"{options.bench} --functions {options.functions} --warmup 3 --seconds 4"
            options.peak = cluster.bench(closed_loop)["steps_per_s"]
        print(f"peak: {options.peak:.0f} steps/s", flush=True)
    for scenario in options.scenarios:
        with fresh_cluster(options.metalog, options.data, options.up) as cluster:
            _strain(cluster, scenario, options)


if __name__ == "__main__":
    main()
