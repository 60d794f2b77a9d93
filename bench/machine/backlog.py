#!/usr/bin/env python3
"""Times signals, up to their workflows' results, beside many workflows that sleep in the TypeScript SDK.

`takeover` kills a dispatcher. With `timers`, all sleepers are due at once, and their histories are cold.
"""

import argparse
import itertools
import os
import signal
import statistics
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from cluster import ROOT, Cluster, fresh_cluster
from wake import nodes_of, resident_bytes, running

sys.path.append(str(ROOT / "clients/python/src"))
import metalog
from metalog import workflow

PROGRAM = "node", Path(__file__).with_name("backlog.js")
PORT = 7499
PROBES = 200
A_YEAR_S = 365 * 86_400


def wait_until(condition: Callable[[], object]) -> None:
    while not condition():
        time.sleep(0.2)


def report(what: str, times_ms: list[float]) -> None:
    p99 = statistics.quantiles(times_ms, n=100, method="inclusive")[-1]
    print(f"{what}: median {statistics.median(times_ms):.1f} ms, p99 {p99:.1f}, longest {max(times_ms):.1f}")


class Trial:
    def __init__(self, cluster: Cluster, client: metalog.Client, options: argparse.Namespace) -> None:
        self.cluster, self.client, self.options = cluster, client, options
        self.numbers = itertools.count()

    def count(self, state: str) -> float:
        return self.cluster.metrics("engine")[f"dispatcher_{state}_workflows"]

    def fill(self, how: str, due_s: float) -> None:
        total, parts = self.options.workflows, max(self.options.processes // 4, 1)
        with ExitStack() as stack:
            ends = itertools.pairwise(total * part // parts for part in range(parts + 1))
            starters = [stack.enter_context(running(*PROGRAM, how, *it, int(due_s * 1000))) for it in ends]
            assert all(it.wait() == 0 for it in starters)
        wait_until(lambda: self.count("waiting") == total)
        resident = sum(resident_bytes(it["pid"]) for it in nodes_of(self.cluster, "engine"))
        tables = self.cluster.metrics("engine")["dispatcher_table_bytes"]
        print(f"{tables / total:.0f} bytes each in the tables. The engines take {resident >> 20} MiB.")

    def waiting_probe(self) -> str:
        workflow.start(self.client, id := f"job/probe/{next(self.numbers)}")
        while not ((status := workflow.show(self.client, id)) and status.events):
            time.sleep(0.002)
        return id

    def time_signal(self, id: str) -> float:
        began = time.monotonic()
        workflow.signal(self.client, id, "go")
        workflow.result(self.client, id)
        return 1000 * (time.monotonic() - began)

    def report_calm(self) -> None:
        report("calm", [self.time_signal(self.waiting_probe()) for _ in range(PROBES)])

    def takeover(self) -> None:
        self.fill("plant", time.time() + A_YEAR_S)
        self.report_calm()
        probes = [self.waiting_probe() for _ in range(PROBES)]
        os.kill(nodes_of(self.cluster, "engine")[-1]["pid"], signal.SIGKILL)
        with ThreadPoolExecutor(PROBES) as threads:
            report("after the kill", list(threads.map(self.time_signal, probes)))

    def restart_cold(self) -> None:
        self.cluster.run("down")
        for path in filter(Path.is_file, self.cluster.folder.rglob("*")):
            with path.open("rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        self.cluster.run("up")

    def timers(self) -> None:
        self.fill("start", due_s := time.time() + self.options.due_in)
        self.restart_cold()
        self.report_calm()
        if time.time() > due_s:
            sys.exit("the timers ended before all was ready: raise --due-in")
        time.sleep(due_s - time.time())
        times_ms: list[float] = []
        while self.count("waiting") + self.count("running") + self.count("retrying") > 0:
            times_ms += [self.time_signal(self.waiting_probe()) for _ in range(5)]
        report(f"in the {time.time() - due_s:.1f} s until all had ended", times_ms)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trial", choices=["takeover", "timers"])
    parser.add_argument("--workflows", type=int, default=1_000_000)
    parser.add_argument("--due-in", type=float, default=300, help="seconds until the timers end")
    parser.add_argument("--engines", type=int, default=4, help="at least 2")
    parser.add_argument("--processes", type=int, default=8, help="of the function")
    parser.add_argument("--up", default="", help="further flags of `metalog up`")
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    options = parser.parse_args()
    up = f"--engines {options.engines} --function job/=http://127.0.0.1:{PORT}/ {options.up}"
    with fresh_cluster(options.bin / "metalog", options.data, up) as cluster:
        os.environ["METALOG_ENDPOINT"] = nodes_of(cluster, "engine")[0]["address"]
        with running(*PROGRAM, "serve", PORT, options.processes), metalog.Client(timeout=120) as client:
            getattr(Trial(cluster, client, options), options.trial)()


if __name__ == "__main__":
    main()
