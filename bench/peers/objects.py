#!/usr/bin/env python3
"""Measures keys, queues and locks through each interface, and on Redis and Restate. See README.md."""

import argparse
import json
import os
import re
import shlex
import socket
import sys
import time
from collections import Counter
from dataclasses import dataclass, fields, replace
from pathlib import Path
from typing import Any

from systems import HOST, PEERS, ROOT, eventually
from trial import NODE, ONE_COPY, Trial, cpu_seconds, fetch, run

SYSTEMS = ["typescript", "python", "http", "log", "earlier", "redis", "restate"]
PARTS = ["api", "engine", "storage", "sequencer", "callers"]
HEADER = "a second; ms p50/p99; for a core; CPU us: servers, " + ", ".join(PARTS) + "; appends, reads"


@dataclass(frozen=True)
class Run:
    system: str
    job: str
    names: int = 100_000  # Of keys, queues or locks.
    bytes: int = 0  # Of padding in each value.
    batch: int = 1  # Jobs that are put, taken and acknowledged together.
    in_flight: int = 512  # In all.
    processes: int = 1

    @staticmethod
    def parse(text: str) -> "Run":
        system, job, *settings = text.split(",")
        if system not in SYSTEMS:
            raise ValueError(system)
        given = {name: int(value) for name, value in (it.split("=") for it in settings)}
        return replace(Run(system, job, names=1 if job == "queue" else Run.names), **given)


def start(trial: Trial, system: str, arguments: argparse.Namespace) -> tuple[str, list[dict[str, Any]]]:
    """Gives the callers' address and the servers. It leaves this process with the callers' CPUs."""
    os.sched_setaffinity(0, arguments.cpus[: arguments.server_cpus])
    nodes: list[dict[str, Any]]
    if system == "redis":
        durable = ["--appendonly", "yes", "--appendfsync", "always", "--save", ""]
        place = ["--bind", HOST, "--port", trial.ports[0], "--dir", trial.folder]
        server = trial.spawn(
            PEERS / "redis/bin/redis-server", *place, *durable, "--auto-aof-rewrite-percentage", 0
        )
        eventually(lambda: socket.create_connection((HOST, trial.ports[0]))).close()
        nodes = [{"role": system, "pid": server.pid, "address": f"{HOST}:{trial.ports[0]}"}]
    elif system == "restate":
        nodes = [{"role": system, "pid": trial.start_restate(partitions=4)}]
    else:
        nodes = trial.start_metalog(*shlex.split(arguments.shape))
    os.sched_setaffinity(0, arguments.cpus[arguments.server_cpus :])
    if system == "restate":
        return trial.serve_restate(processes=1)[0], nodes
    entry = next(node for node in nodes if node["role"] in ("engine", "redis"))
    return entry["http" if system == "http" else "address"].split("//")[-1], nodes


def counts_of(nodes: list[dict[str, Any]], callers: list[int]) -> Counter[str]:
    """CPU time in microseconds by part, and the engines' appends and reads."""
    counts = Counter({"callers": round(1e6 * sum(map(cpu_seconds, callers)))})
    for node in nodes:
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            try:
                name, used_ns = (thread / "comm").read_text(), (thread / "schedstat").read_text().split()[0]
            except OSError:  # It has ended.
                continue
            is_api = node["role"] == "engine" and not name.startswith(node["name"] + "/")
            counts.update(dict.fromkeys(["servers", "api" if is_api else node["role"]], int(used_ns) // 1000))
        if node["role"] == "engine":
            metrics = fetch(f"http://{node['http'].split('//')[-1]}/metrics").decode()
            for kind, count in re.findall(
                r"^metalog_engine_(append|read)_seconds_count\S* (\S+)", metrics, re.M
            ):
                counts[kind] += round(float(count))
    return counts


def measure(trial: Trial, it: Run, arguments: argparse.Namespace) -> str:
    address, nodes = start(trial, it.system, arguments)
    here = Path(__file__).parent
    program = (
        [sys.executable, here / "objects_caller.py"] if it.system == "python" else [NODE, here / "objects.js"]
    )
    words = [it.system.replace("earlier", "typescript"), address, it.job, it.names, it.bytes, it.batch]
    times = [arguments.warmup, arguments.seconds]
    # Each process has its own IDs, and begins at other names.
    step = it.names * (10_000_000 // it.names + 1) + it.names // it.processes
    callers = [
        trial.spawn(*program, *words, it.in_flight // it.processes, index * step, *times, heard=True)
        for index in range(it.processes)
    ]
    pids, outputs = [caller.pid for caller in callers], [caller.stdout for caller in callers if caller.stdout]
    for lines in outputs:
        lines.readline()
    began, before = time.monotonic(), counts_of(nodes, pids)
    reports = [json.loads(lines.readline()) for lines in outputs]
    rate = sum(report["rate"] for report in reports)
    done = rate * (time.monotonic() - began)
    each = {name: count / done for name, count in (counts_of(nodes, pids) - before).items()}
    latency = "/".join(f"{max(report[name] for report in reports):.1f}" for name in ("p50", "p99"))
    parts = " ".join(f"{each.get(name, 0):5.1f}" for name in ["servers", *PARTS])
    calls = f"{each.get('append', 0):.2f} {each.get('read', 0):.2f}"
    return f"{rate:7.0f} {latency:>10} {1e6 / each['servers']:7.0f} {parts} {calls}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    settings = ", ".join(field.name for field in fields(Run)[2:])
    parser.add_argument(
        "runs",
        nargs="+",
        metavar="SYSTEM,JOB[,NAME=N...]",
        help=f"systems: {', '.join(SYSTEMS)}; jobs: key, transfer, queue, lock; names: {settings}",
    )
    parser.add_argument(
        "--earlier", type=Path, default=ROOT, help="the built checkout of the system `earlier`"
    )
    parser.add_argument("--repeats", type=int, default=3, help="of each run")
    parser.add_argument("--warmup", type=float, default=2, help="seconds")
    parser.add_argument("--seconds", type=float, default=4, help="of each run")
    parser.add_argument("--server-cpus", type=int, default=1, help="the callers get the others")
    parser.add_argument("--shape", default=ONE_COPY, help="for `metalog up`")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    arguments = parser.parse_args()
    arguments.cpus = sorted(os.sched_getaffinity(0))
    runs = [(text, Run.parse(text)) for text in arguments.runs]
    print(HEADER)
    for text, it in runs * arguments.repeats:
        with Trial(arguments.earlier.resolve() if it.system == "earlier" else ROOT, arguments.data) as trial:
            print(measure(trial, it, arguments), text, flush=True)


if __name__ == "__main__":
    run(main)
