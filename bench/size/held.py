#!/usr/bin/env python3
"""Holds millions of tags on one replica, and shows their cost in memory, on disk and at each later trim."""

import argparse
import time

from rig import MIB, Rig, disk_bytes, memory_bytes, metrics, show

# Then the log's own memory is small and full from the start.
SETTINGS: dict[str, object] = {"storage.recent": "32MiB", "storage.cache": "16MiB"}
LAP_RECORDS = 200_000


def report(rig: Rig, title: str, began: float) -> None:
    (node,) = rig.nodes("storage")
    values = metrics(node)
    show(
        title,
        seconds=time.monotonic() - began,
        cpu_seconds=values["process_cpu_seconds_total"],
        memory_mib=memory_bytes(node) // MIB,
        disk_mib=disk_bytes(node) // MIB,
        index_mib=values["index_disk_bytes"] // MIB,
        held_mib=values["storage_held_bytes"] // MIB,
        copied_mib=values["storage_held_written_bytes_total"] // MIB,
    )


def trim_all(rig: Rig, patience_seconds: float) -> None:
    """Waits until the log is freed. One that is mostly held stays, and then no pass begins."""
    (node,) = rig.nodes("storage")
    rig.run("trim", "--before", str(int(rig.run("tail")) + 1))
    deadline, idle_by = time.monotonic() + patience_seconds, time.monotonic() + 40
    while metrics(node)["log_stored_bytes"] > 128 * MIB and time.monotonic() < deadline:
        if time.monotonic() > idle_by and metrics(node)["storage_held_written_bytes_total"] == 0:
            return
        time.sleep(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tags", type=int, default=10_000_000)
    parser.add_argument("--laps", type=int, default=2)
    parser.add_argument("--patience", type=float, default=1200, help="seconds to wait for each trim's space")
    parser.add_argument("--no-hold", action="store_true", help="the same without holds, to compare")
    arguments = parser.parse_args()

    with Rig("--f=0", "--storage=1", "--sequencers=1", "--engines=1", "--shards=4", settings=SETTINGS) as rig:
        began = time.monotonic()
        job = ["fill"] if arguments.no_hold else ["fill", "--hold"]
        rig.bench(*job, records=arguments.tags, per_tag=1, record_bytes=16, functions=4000)
        report(rig, "filled", began)
        for lap in range(arguments.laps + 1):
            if lap > 0:
                rig.bench("fill", name=f"lap{lap}", records=LAP_RECORDS, per_tag=20, record_bytes=1024)
            began = time.monotonic()
            trim_all(rig, arguments.patience)
            report(rig, f"trim {lap}", began)


if __name__ == "__main__":
    main()
