#!/usr/bin/env python3
"""Times the paths beside the main job, and how one process scales with its loops. It needs wrk.

A line has steps a second, append and read latency in ms (p50/p99), and server CPU a step in us
(sequencers+storage+engines). A wrong answer or a failed operation ends the script with an error.
"""

import argparse
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path
from typing import Any

from cluster import ROLES, ROOT, Cluster, cpu_seconds, fresh_cluster

Up = Callable[[str], AbstractContextManager[Cluster]]

SHAPE = "--engines 4 --storage-loops 2"
TIMES = "--warmup 1.5 --seconds 2"
JOBS = {
    "main": "--functions 4000",
    "connections": "--functions 1000 --connection-per-function --threads 8",
    "conditional": "--functions 4000 --conditional 1",
    "several tags": "--functions 4000 --several-tags 1",
    "4 KiB": "--functions 1000 --record-bytes 4096 --threads 4",
    "64 KiB": "--functions 100 --record-bytes 65536 --threads 4",
    "waiters": "waiters --functions 10000 --rate 50000",
    "hot": "hot --functions 4000 --threads 8",
}


def summary(result: dict[str, Any]) -> str:
    def latency(kind: str) -> str:
        return "/".join(f"{result[f'{kind}_ms'][rank]:.3g}" for rank in ("p50", "p99"))

    spanning = result["spanning_append_ms"]["count"] > result["append_ms"]["count"]
    append = latency("spanning_append" if spanning else "append")
    by_role = "+".join(f"{result['server_cpu_us_per_step_by_role'][role]:.1f}" for role in ROLES)
    return f"{result['steps_per_s'] / 1000:.1f}k a {append} r {latency('read')} {by_role}"


def jobs(up: Up) -> Iterator[str]:
    for name, flags in JOBS.items():
        with up(SHAPE) as cluster:
            yield f"{name}: {summary(cluster.bench(f'{flags} {TIMES}'))}"


def run_wrk(cluster: Cluster, kind: str, connections: int) -> str:
    def cpu_us() -> list[float]:
        return [cluster.metrics(role)["process_cpu_seconds_total"] * 1e6 for role in ROLES]

    script = str(Path(__file__).with_name("requests.lua"))
    load = [f"-t{min(connections, 4)}", f"-c{connections}", "-d2s"]
    before = cpu_us()
    output = subprocess.check_output(["wrk", *load, "-s", script, cluster.urls("engine")[0], "--", kind])
    requests, duration_us, p50_us, p99_us, errors = map(float, output.splitlines()[-1].split())
    if errors:
        raise SystemExit(f"{errors:.0f} HTTP requests failed")
    by_role = "+".join(f"{(end - start) / requests:.1f}" for start, end in zip(before, cpu_us(), strict=True))
    return f"{requests / duration_us * 1000:.1f}k {p50_us / 1000:.3g}/{p99_us / 1000:.3g} {by_role}"


def http(up: Up) -> Iterator[str]:
    for threads, connections in ((1, 1), (1, 500), (4, 1000)):
        with up(f"--engines 1 --set engine.http_threads={threads}") as cluster:
            for kind in ("append", "latest"):
                yield f"http {kind} t{threads} c{connections}: {run_wrk(cluster, kind, connections)}"


def cli(up: Up) -> Iterator[str]:
    with up("") as cluster:
        for command in ("append bench/cli data", "latest bench/cli"):
            times_ms = []
            for _ in range(100):
                start = time.perf_counter()
                cluster.run(command)
                times_ms.append((time.perf_counter() - start) * 1000)
            yield f"cli {command.split()[0]}: {statistics.median(times_ms):.2f} ms"


def idle(up: Up) -> Iterator[str]:
    """The share of a core that each role's busiest node takes, in a default cluster without clients."""
    seconds = 5
    with up("") as cluster:
        urls = {role: cluster.urls(role) for role in ROLES}
        time.sleep(1)
        before = {url: cpu_seconds(url) for role in ROLES for url in urls[role]}
        time.sleep(seconds)
        for role in ROLES:
            most = max(cpu_seconds(url) - before[url] for url in urls[role])
            yield f"idle {role}: {100 * most / seconds:.2f}% of a core"


def loops(up: Up) -> Iterator[str]:
    # The other role gets loops enough to keep up.
    shapes = {
        "engine": "--engines 1 --storage-loops 4",
        "storage": "--storage 1 --f 0 --engines 6 --engine-loops 2",
    }
    for role, shape in shapes.items():
        for count in (1, 2, 4, 8):
            with up(f"{shape} --{role}-loops {count}") as cluster:
                result = cluster.bench(f"--functions {2000 * count} --threads 8 {TIMES}")
                yield f"{role} x{count}: {summary(result)}"


def main() -> None:
    by_name = {section.__name__: section for section in (jobs, http, cli, idle, loops)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--only", nargs="+", choices=list(by_name), default=list(by_name))
    parser.add_argument("--metalog", type=Path, default=ROOT / "build/bin/metalog")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    options = parser.parse_args()
    for name in options.only:
        for line in by_name[name](partial(fresh_cluster, options.metalog, options.data)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
