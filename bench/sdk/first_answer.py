#!/usr/bin/env python3
"""Times a new client's first read, as in a function that has just started, on each kind of connection.

A line has ms for a process's first client, and then the median. Run `make build typescript` first.
"""

import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/support"))
sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python/src"))
import metalog
from local_cluster import METALOG
from secure_cluster import SecureCluster

CLIENTS = 50


def times_ms(run: Callable[[], object]) -> list[float]:
    times = []
    for _ in range(CLIENTS):
        start = time.perf_counter()
        run()
        times.append((time.perf_counter() - start) * 1000)
    return times


def read_in_python() -> None:
    with metalog.Client() as client:
        client.latest("first")


def print_times(kind: str) -> None:
    node = subprocess.check_output(["node", Path(__file__).with_suffix(".js"), str(CLIENTS)])
    for name, times in {
        "node": [float(line) for line in node.split()],
        "python": times_ms(read_in_python),
        "command": times_ms(lambda: subprocess.check_output([METALOG, "latest", "first"])),
    }.items():
        print(f"{kind} {name}: {times[0]:.2f} {statistics.median(times):.2f}", flush=True)


def main() -> None:
    cluster = SecureCluster()
    try:
        os.environ.update(METALOG_TOKEN=cluster.token("--all"), METALOG_CA=cluster.authority("ca.pem"))
        cluster.run("append", "first", "data")
        engine = cluster.nodes("engine")[0]
        address = engine["address"]
        for kind, endpoint in (
            ("unix", f"unix:{engine['socket']}"),
            ("tcp", address),
            ("tls", f"tls://{address}"),
        ):
            os.environ["METALOG_ENDPOINT"] = endpoint
            print_times(kind)
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
