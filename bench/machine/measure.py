#!/usr/bin/env python3
"""Runs `metalog bench` against fresh local clusters, and prints a line for each run.

Each case is "FLAGS OF UP / FLAGS OF BENCH". For example:

    measure.py "--engines 4 / --functions 4000" "--engines 4 / --rate 100000"
"""

import argparse
from pathlib import Path
from typing import Any

from cluster import ROLES, ROOT, Cluster, fresh_cluster


def measure(metalog: Path, data: Path, up: str, bench: str, generator: Path | None = None) -> dict[str, Any]:
    with fresh_cluster(metalog, data, up) as cluster:
        result = Cluster(generator or metalog, cluster.folder).bench(bench, check=generator is None)
        return result | {"metrics": {role: cluster.metrics(role) for role in ROLES}}


def summary(result: dict[str, Any]) -> str:
    def latency(kind: str) -> str:
        return "/".join(f"{result[f'{kind}_ms'][rank]:.2f}" for rank in ("p50", "p99", "p999"))

    by_role = "+".join(f"{cpu:.1f}" for cpu in result["server_cpu_us_per_step_by_role"].values())
    within = sum(window["within_limits"] for window in result["windows"])
    busiest = (result.get("busiest_loop") or {}).get("busy", 0)
    return (
        f"{result['steps_per_s']:.0f} steps/s, append {latency('append')} read {latency('read')} ms, "
        f"{within}/{len(result['windows'])} windows, {result['server_cpu_us_per_step']:.1f} us ({by_role}), "
        f"busiest loop {busiest:.0%}, {result['errors']} errors, {result['wrong_answers']} wrong"
    )


def stalls(result: dict[str, Any]) -> str:
    """Where the slowest requests may come from. The counts include the warm-up."""
    lines = []
    for role, total in result["metrics"].items():
        line = f"  {role}: {total['loop_slow_turns_total']:.0f} slow turns"
        if syncs := total["disk_syncs_total"]:
            line += f", {syncs:.0f} syncs of {1000 * total['disk_sync_seconds_total'] / syncs:.2f} ms"
            line += f", {total['disk_slow_syncs_total']:.0f} slow"
        lines.append(line)
    worst = result["timeline"]["worst_append_ms"][:40]
    return "\n".join([*lines, "  worst append in each 100 ms: " + " ".join(f"{ms:.0f}" for ms in worst)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--up", default="", help="flags of `metalog up` for every case")
    parser.add_argument("--bench", default="", help="flags of `metalog bench` for every case")
    parser.add_argument("--metalog", type=Path, default=ROOT / "build/bin/metalog")
    parser.add_argument("--generator", type=Path, help="another program to make the load; calls may fail")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    parser.add_argument("--stalls", action="store_true", help="also count slow turns and slow syncs")
    options = parser.parse_args()
    for case in options.cases:
        up, _, bench = case.partition("/")
        result = measure(
            options.metalog, options.data, f"{options.up} {up}", f"{options.bench} {bench}", options.generator
        )
        print(summary(result), flush=True)
        if options.stalls:
            print(stalls(result), flush=True)


if __name__ == "__main__":
    main()
