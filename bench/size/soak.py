#!/usr/bin/env python3
"""Runs the main job while the cluster's retention trims and forgets, and records memory, disk and latency."""

import argparse
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import MIB, Report, Rig, disk_bytes, memory_bytes, metrics, report_of

WINDOW_SECONDS = 10


def sample(nodes: list[Report]) -> dict[str, float]:
    """Each figure is of the node that has the most."""
    row = {"load": os.getloadavg()[0]}
    for role in ("storage", "engine", "sequencer"):
        row[f"{role}_memory_mib"] = max(memory_bytes(node) for node in nodes if node["role"] == role) / MIB
        row[f"{role}_disk_mib"] = max(disk_bytes(node) for node in nodes if node["role"] == role) / MIB
    stores = [metrics(node) for node in nodes if node["role"] == "storage"]
    row["index_disk_mib"] = max(store["index_disk_bytes"] for store in stores) / MIB
    row["boots"] = max(store["loop_boots_total"] for store in stores)
    return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="gets a line of JSON for every 10 s")
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--rate", type=int, default=50_000)
    parser.add_argument("--age", type=int, default=90, help="seconds; tags are forgotten after twice that")
    arguments = parser.parse_args()

    settings: dict[str, object] = {
        "retention.age": f"{arguments.age}s",
        "retention.forget_age": f"{2 * arguments.age}s",
    }
    with Rig(settings=settings) as rig, ThreadPoolExecutor() as pool, arguments.out.open("w") as out:
        nodes = rig.nodes()
        bench = rig.start_bench(rate=arguments.rate, seconds=60 * arguments.minutes, retention=arguments.age)
        result = pool.submit(report_of, bench)
        began = time.monotonic()
        for window in range(1, int(60 * arguments.minutes) // WINDOW_SECONDS + 1):
            time.sleep(max(0, began + window * WINDOW_SECONDS - time.monotonic()))
            print(json.dumps(sample(nodes)), file=out, flush=True)
        print(json.dumps(result.result()), file=out)


if __name__ == "__main__":
    main()
