#!/usr/bin/env python3
"""Measures the same five-step workflow on Metalog and on Restate, by turns. See README.md."""

import argparse
import json
import shlex
import sys
from pathlib import Path

from systems import HOST, ROOT, output
from trial import NODE, ONE_COPY, Trial, children_of, cpu_seconds, run

PROGRAMS = {
    "typescript": [NODE, Path(__file__).with_name("five_steps.js")],
    "python": [Path(sys.executable), Path(__file__).with_name("five_steps.py")],
}
SYSTEMS = "metalog", "restate", "limited", "bare", "threads"
HEADER = "system   workflows/s  ms p50/p99  CPU us: servers functions   callers  functions' MB"


def start(trial: Trial, system: str, arguments: argparse.Namespace) -> tuple[str, list[int], int]:
    """Gives the callers' address, the servers' processes and that of the functions."""
    if system == "restate":
        server = trial.start_restate(arguments.partitions)
        address, functions = trial.serve_restate(arguments.processes)
        return address, [server], functions
    nodes = trial.start_metalog(
        f"--function=order/=http://{HOST}:{trial.function_port}/",
        *shlex.split(arguments.shape),
        *("--set", f"dispatcher.concurrency={arguments.in_flight}"),
    )
    address = next(node["address"] for node in nodes if node["role"] == "engine")
    variables = {"METALOG_ENDPOINT": address}
    if system == "limited":
        limit = "order/", "carrier", "--concurrency", arguments.limit
        output(trial.checkout / "build/bin/metalog", "limits", "set", *limit, "--dir", trial.folder)
        variables["LIMIT"] = "1"
    handler = system if system in ("bare", "threads") else "metalog"
    functions = trial.serve(PROGRAMS[arguments.sdk], handler, arguments.processes, **variables)
    return address, [node["pid"] for node in nodes], functions


def measure(trial: Trial, system: str, arguments: argparse.Namespace) -> str:
    address, servers, functions = start(trial, system, arguments)
    load = trial.spawn(
        *PROGRAMS[arguments.sdk],
        "load",
        "restate" if system == "restate" else "metalog",
        address,
        arguments.in_flight,
        arguments.warmup,
        arguments.seconds,
        heard=True,
        CHILDREN=str(arguments.children),
    )
    assert load.stdout
    groups = [servers, [functions], [load.pid]]
    load.stdout.readline()
    before = [sum(map(cpu_seconds, group)) for group in groups]
    report = json.loads(load.stdout.readline())
    used = [sum(map(cpu_seconds, group)) - start for group, start in zip(groups, before, strict=True)]
    costs = "".join(f"{seconds * 1e6 / report['workflows']:>10.0f}" for seconds in used)
    latency = f"{report['p50']:.0f}/{report['p99']:.0f}"
    peak_mb = peak_bytes(functions) / 1e6
    return f"{system:<8} {report['rate']:>11.0f} {latency:>11} {costs:>36} {peak_mb:>14.0f}"


def peak_bytes(pid: int) -> int:
    """Or a child's, if that is more."""
    own = int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) << 10
    return max([own, *map(peak_bytes, children_of(pid))])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--only", action="append", choices=SYSTEMS, help="may be repeated")
    parser.add_argument("--checkout", type=Path, default=ROOT, help="a built one to use in place of this")
    parser.add_argument("--limit", type=int, default=10_000, help="the places of `--only limited`")
    parser.add_argument(
        "--earlier", type=Path, help="another built checkout of Metalog, which takes turns too"
    )
    parser.add_argument(
        "--sdk", choices=PROGRAMS, default="typescript", help="Python is only for Metalog's workflows"
    )
    parser.add_argument("--children", type=int, default=0, help="run one workflow with so many instead")
    parser.add_argument("--repeats", type=int, default=3, help="of each system")
    parser.add_argument("--in-flight", type=int, default=512, help="workflows at once")
    parser.add_argument("--warmup", type=float, default=5, help="seconds")
    parser.add_argument("--seconds", type=float, default=15, help="of each run")
    parser.add_argument("--processes", type=int, default=3, help="that serve the function")
    parser.add_argument("--shape", default=ONE_COPY, help="for `metalog up`")
    parser.add_argument("--partitions", type=int, default=4, help="Restate's")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    arguments = parser.parse_args()
    print(HEADER)
    has_peer = arguments.sdk == "typescript" and not arguments.children
    systems = arguments.only or ["metalog"] + ["restate"] * has_peer
    for system in (systems + ["earlier"] * bool(arguments.earlier)) * arguments.repeats:
        checkout = arguments.earlier if system == "earlier" else arguments.checkout
        with Trial(checkout.resolve(), arguments.data) as trial:
            print(measure(trial, system, arguments), flush=True)


if __name__ == "__main__":
    run(main)
