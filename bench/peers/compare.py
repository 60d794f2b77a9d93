#!/usr/bin/env python3
"""Measures Metalog, Redis, NATS and etcd in turn on the same cores and the same step. See README.md."""

import argparse
import json
import os
import shlex
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from systems import Etcd, Metalog, Nats, Redis, System, output

PEERS: dict[str, Callable[[Path], System]] = {"redis": Redis, "nats": Nats, "etcd": Etcd}
APPEND_P99_LIMIT_MS = 10
READ_P99_LIMIT_MS = 5
HEADER = "system  point   in flight  steps/s  append ms p50/p99  read ms p50/p99  CPU us/step"


@dataclass
class Point:
    in_flight: int
    steps_per_s: float
    append_ms: dict[str, float]
    read_ms: dict[str, float]
    cpu_us: float

    def within_limits(self) -> bool:
        return self.append_ms["p99"] <= APPEND_P99_LIMIT_MS and self.read_ms["p99"] <= READ_P99_LIMIT_MS

    def row(self, system: str, label: str) -> str:
        append, read = (f"{ms['p50']:.2f}/{ms['p99']:.2f}" for ms in (self.append_ms, self.read_ms))
        rate = f"{self.in_flight:>9} {self.steps_per_s:>8.0f}"
        return f"{system:<7} {label:<7} {rate} {append:>18} {read:>16} {self.cpu_us:>12.1f}"


def measure(system: System, in_flight: int, seconds: float) -> Point:
    generator = system.generator(in_flight, len(os.sched_getaffinity(0)))
    report = json.loads(output(*generator, "--functions", in_flight, "--seconds", seconds, "--warmup", 0.3))
    if report["errors"] or not report["steps_per_s"]:
        sys.exit(f"{system.name} failed {report['errors']} operations: {report['first_error']}")
    fields = ("steps_per_s", "append_ms", "read_ms", "server_cpu_us_per_step")
    return Point(in_flight, *(report[field] for field in fields))


def sweep(system: System, arguments: argparse.Namespace, cpus: list[int]) -> list[Point]:
    points = []
    try:
        os.sched_setaffinity(0, cpus[: arguments.server_cpus])
        system.start()
        os.sched_setaffinity(0, cpus[arguments.server_cpus :])
        counts = [count for count in system.in_flight if count <= arguments.most_in_flight]
        measure(system, counts[len(counts) * 3 // 4], 2 * arguments.seconds)  # Fills tags, and warms it up.
        for in_flight in counts:
            points.append(measure(system, in_flight, arguments.seconds))
            print(points[-1].row(system.name, ""), flush=True)
    finally:
        system.stop()
    return points


def summary(name: str, points: list[Point]) -> list[str]:
    def fastest(label: str, among: list[Point]) -> str:
        best = max(among, key=lambda point: point.steps_per_s, default=None)
        return best.row(name, label) if best else f"{name:<7} {label:<7} none"

    limited = [point for point in points if point.within_limits()]
    return [points[0].row(name, "alone"), fastest("limits", limited), fastest("peak", points)]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--only", action="append", choices=["metalog", *PEERS], help="may be repeated")
    parser.add_argument("--seconds", type=float, default=3, help="of each point")
    parser.add_argument("--server-cpus", type=int, default=12, help="the others run the generator")
    parser.add_argument("--most-in-flight", type=int, default=1 << 20, help="where the sweep ends")
    parser.add_argument(
        "--shape", default="--storage 3 --storage-loops 2 --engines 4", help="for `metalog up`"
    )
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    cpus = sorted(os.sched_getaffinity(0))
    if not 0 < arguments.server_cpus < len(cpus):
        sys.exit(f"--server-cpus must leave some of the {len(cpus)} CPUs to the generator")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the servers are stopped.
    print(HEADER)
    rows = []
    for name in arguments.only or ["metalog", *PEERS]:
        with tempfile.TemporaryDirectory(prefix="metalog-peers-", dir=arguments.data) as temporary:
            folder = Path(temporary)
            system = PEERS[name](folder) if name in PEERS else Metalog(folder, shlex.split(arguments.shape))
            rows += summary(name, sweep(system, arguments, cpus))
        os.sync()  # So that one system's deleted files don't slow the next.
    print(f"\nServers on {arguments.server_cpus} CPUs, generator on {len(cpus) - arguments.server_cpus}.")
    print("\n".join([HEADER, *rows]))


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as error:
        sys.exit(f"{shlex.join(error.cmd)} failed:\n{error.stderr}")
