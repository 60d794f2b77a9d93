#!/usr/bin/env python3
"""Measures one dispatcher: its calls a second, its memory for waiting workflows, lists, and a signal's delay.

The cluster's file has one engine, which only dispatches. The function and the load use further engines.
"""

import argparse
import json
import os
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from cluster import ROOT, Cluster, fresh_cluster

PROBES = 1000
FIRST_ENGINE_PORT = 7500


def nodes_of(cluster: Cluster, role: str) -> list[dict[str, Any]]:
    return [node for node in json.loads(cluster.run("status --json"))["nodes"] if node["role"] == role]


def resident_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def cpu_seconds(pid: int, name: str) -> float:
    """Of the process's threads that have this name."""
    threads = [it for it in Path(f"/proc/{pid}/task").iterdir() if (it / "comm").read_text().strip() == name]
    ticks = sum(int(field) for it in threads for field in (it / "stat").read_text().split()[13:15])
    return ticks / os.sysconf("SC_CLK_TCK")


@contextmanager
def running(*command: object, **options: Any) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(list(map(str, command)), text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


class Trial:
    def __init__(self, cluster: Cluster, function: subprocess.Popen[str]) -> None:
        assert function.stdin and function.stdout
        self.cluster, self.commands, self.answers = cluster, function.stdin, function.stdout
        self.url = f"http://127.0.0.1:{int(self.answers.readline())}"
        self.restarts = 0

    def restart(self) -> float:
        """Gives the seconds from stopping the engine until its dispatcher has every table again."""
        began = time.monotonic()
        self.restarts += 1
        self.cluster.run(f"up --function shipment/={self.url}/{self.restarts}")
        while True:
            now = self.cluster.metrics("engine")
            if now["dispatcher_partitions"] and not now["dispatcher_loading_partitions"]:
                break
            time.sleep(0.01)
        seconds = time.monotonic() - began
        (self.pid,) = (node["pid"] for node in nodes_of(self.cluster, "engine") if node["pid"])
        return seconds

    def ask(self, command: str, first: int, end: int) -> dict[str, float]:
        print(command, first, end, file=self.commands, flush=True)
        answer: dict[str, float] = json.loads(self.answers.readline())
        return answer

    def flood(self, command: str, first: int, end: int) -> str:
        before = {name: cpu_seconds(self.pid, name) for name in ("dispatcher", "caller")}
        answer = self.ask(command, first, end)
        calls = answer["calls"]
        cpu = (
            f"{name} {1e6 * (cpu_seconds(self.pid, name) - it) / calls:.1f} us" for name, it in before.items()
        )
        return f"{calls} calls for {end - first}, {calls / answer['seconds']:.0f} calls/s, {', '.join(cpu)}"

    def time_list(self, query: str) -> None:
        times = []
        for _ in range(6):
            began = time.monotonic()
            with urllib.request.urlopen(f"{self.cluster.urls('engine')[0]}/v1/workflows?{query}") as answer:
                rows = len(json.load(answer)["workflows"])
            times.append(round(1000 * (time.monotonic() - began)))
        print(f"{rows} rows with {query}, in ms: {times}", flush=True)

    def probe(self, what: str, first: int) -> None:
        print(what, "{p50_ms:.2f} ms, p99 {p99_ms:.2f} ms".format(**self.ask("probe", first, first + PROBES)))

    def probe_beside_lists(self) -> None:
        with ThreadPoolExecutor() as pool:
            probing = pool.submit(self.probe, "the same beside lists:", PROBES)
            while not probing.done():
                urllib.request.urlopen(f"{self.cluster.urls('engine')[0]}/v1/workflows").close()
            probing.result()

    def run(self, count: int, labels: bool) -> None:
        self.restart()
        empty = resident_bytes(self.pid)
        print("started:", self.flood("label" if labels else "start", 0, count), flush=True)
        grown = resident_bytes(self.pid)
        table = self.cluster.metrics("engine")["dispatcher_table_bytes"]
        began = time.monotonic()
        assert self.cluster.run("workflows list").count("\twaiting") == count
        print(f"listed in {time.monotonic() - began:.2f} s, taken over in {self.restart():.2f} s")
        print(
            f"bytes each: {table / count:.0f} in the tables;",
            f"the process grew by {(grown - empty) / count:.0f},",
            f"and is larger by {(resident_bytes(self.pid) - empty) / count:.0f} after the takeover",
        )
        for query in "state=waiting", "state=retrying", "label=customer=7":
            self.time_list(query)
        self.probe("signal to call:", 0)
        self.probe_beside_lists()
        print("signalled:", self.flood("signal", 2 * PROBES, count), flush=True)
        assert not self.cluster.run("workflows list")
        for query in "state=completed", "state=failed", "state=ended&label=customer=7":
            self.time_list(query)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workflows", type=int, default=1_000_000)
    parser.add_argument("--labels", action="store_true", help="each has a label and a fair key")
    parser.add_argument("--engines", type=int, default=3, help="for the function and the load")
    parser.add_argument("--threads", type=int, default=6, help="of the function and the load")
    parser.add_argument("--concurrency", type=int, default=512)
    parser.add_argument("--up", default="--storage-loops 2", help="further flags of `metalog up`")
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    options = parser.parse_args()
    up = f"--engines 1 --set dispatcher.concurrency={options.concurrency} {options.up}"
    with fresh_cluster(options.bin / "metalog", options.data, up) as cluster, ExitStack() as stack:
        seed = nodes_of(cluster, "sequencer")[0]["address"]
        endpoints = [f"127.0.0.1:{FIRST_ENGINE_PORT + i}" for i in range(options.engines)]
        for endpoint in endpoints:
            stack.enter_context(
                running(
                    cluster.metalog, "node", "--seed", seed, "--listen", endpoint, stderr=subprocess.DEVNULL
                )
            )
        command = (options.bin / "function_bench", options.threads, *endpoints)
        function = stack.enter_context(running(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        Trial(cluster, function).run(options.workflows, options.labels)


if __name__ == "__main__":
    main()
