#!/usr/bin/env python3
"""Runs the main job while the cluster's retention trims and forgets, and records memory, disk and latency."""

import argparse
import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from rig import MIB, Report, Rig, disk_bytes, memory_bytes, metrics, report_of

sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python/src"))
import metalog

WINDOW_SECONDS = 10
WAITED_AGES = 10


def sample(nodes: list[Report]) -> dict[str, float]:
    """Each figure is of the node that has the most."""
    row = {"load": os.getloadavg()[0]}
    for role in ("storage", "engine", "sequencer"):
        row[f"{role}_memory_mib"] = max(memory_bytes(node) for node in nodes if node["role"] == role) / MIB
        row[f"{role}_disk_mib"] = max(disk_bytes(node) for node in nodes if node["role"] == role) / MIB
    stores = [metrics(node) for node in nodes if node["role"] == "storage"]
    row["index_disk_mib"] = max(store["index_disk_bytes"] for store in stores) / MIB
    row["held_disk_mib"] = max(store["storage_held_file_bytes"] for store in stores) / MIB
    row["boots"] = max(store["loop_boots_total"] for store in stores)
    return row


def end_shipment(client: metalog.Client, held: metalog.HeldTag) -> None:
    records = list(client.records(held.tag))
    if not records or (records[0].seq, len(records)) != (held.first, held.records):
        raise RuntimeError(f"{held} has lost records: {[record.id for record in records]}")
    client.append(held.tag, "cleared", if_last=records[-1].seq, release=True)


def end_waiting_shipments(client: metalog.Client, seconds: float) -> int:
    """The benchmark leaves them held for good. Returns how many there were that had waited this long."""
    due = [held for held in client.held("bench/") if held.time < (time.time() - seconds) * 1000]
    with ThreadPoolExecutor(64) as pool:
        return len(list(pool.map(lambda held: end_shipment(client, held), due)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="gets a line of JSON for every 10 s")
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--rate", type=int, default=50_000)
    parser.add_argument("--age", type=int, default=90, help="seconds; tags are forgotten after twice that")
    parser.add_argument(
        "--hold", action="store_true", help=f"hold every shipment, and let a tenth wait {WAITED_AGES} ages"
    )
    arguments = parser.parse_args()

    settings: dict[str, object] = {
        "retention.age": f"{arguments.age}s",
        "retention.ids": f"{arguments.age}s",
        "retention.forget_age": f"{2 * arguments.age}s",
    }
    with ExitStack() as stack:
        rig = stack.enter_context(Rig(settings=settings))
        pool = stack.enter_context(ThreadPoolExecutor())
        out = stack.enter_context(arguments.out.open("w"))
        nodes = rig.nodes()
        client = stack.enter_context(metalog.Client([node["address"] for node in rig.nodes("engine")]))
        load = {"rate": arguments.rate, "seconds": 60 * arguments.minutes, "retention": arguments.age}
        # With fewer functions, fewer shipments are live, and most end before the retention reaches them.
        bench = rig.start_bench(*["--hold", "--functions=200"] * arguments.hold, **load)
        result = pool.submit(report_of, bench)
        ending = pool.submit(lambda: 0)
        began = time.monotonic()
        for window in range(1, int(60 * arguments.minutes) // WINDOW_SECONDS + 1):
            time.sleep(max(0, began + window * WINDOW_SECONDS - time.monotonic()))
            row = sample(nodes)
            if arguments.hold and ending.done():
                row["ended_shipments"] = ending.result()
                ending = pool.submit(end_waiting_shipments, client, WAITED_AGES * arguments.age)
            print(json.dumps(row), file=out, flush=True)
        print(json.dumps(result.result()), file=out)


if __name__ == "__main__":
    main()
