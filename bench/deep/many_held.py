#!/usr/bin/python3 -B
"""Holds millions of small tags on one storage loop, and reports its memory, a restart and a trim."""

import argparse
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "machine"))
from cluster import Cluster, fresh_cluster

BUILT = Path(__file__).resolve().parents[2] / "build/bin/metalog"
UP = (
    "--storage 1 --storage-loops 1 --f 0 --shards 2 --sequencers 1 --engines 1 "
    "--set storage.recent=32MiB --set storage.live=8MiB --set storage.cache=8MiB"
)
GARBAGE_BYTES = 16_000
SHOWN = {
    "storage_pages": "pages",
    "process_resident_memory_bytes": "memory",
    "log_stored_bytes": "log",
    "storage_held_file_bytes": "held files",
    "storage_page_bytes": "files of pages",
    "log_disk_read_bytes_total": "read from the log",
}


def show(moment: str, cluster: Cluster) -> None:
    metrics = cluster.metrics("storage")
    figures = (f"{name} {metrics.get(metric, 0) / 1e6:.1f}" for metric, name in SHOWN.items())
    print(f"{moment}, in millions: {', '.join(figures)}", flush=True)


def await_pass(cluster: Cluster) -> None:
    """A pass comes once most of the log is garbage."""
    held_bytes = cluster.metrics("storage")["log_stored_bytes"]
    cluster.bench(f"--record-bytes {GARBAGE_BYTES} fill --records {int(1.3 * held_bytes) // GARBAGE_BYTES}")
    cluster.run(f"trim --before {int(cluster.run('append probe x --id later'))}")
    began = time.monotonic()
    while cluster.metrics("storage")["log_stored_bytes"] > held_bytes / 2:
        time.sleep(1)
    show(f"{time.monotonic() - began:.0f} s after a trim of more garbage than that", cluster)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--servers", type=Path, default=BUILT, help="the program to measure")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    parser.add_argument("--steps", type=int, default=12_000_000, help="five in six of them begin a tag")
    parser.add_argument("--garbage", action="store_true", help="then add garbage, and wait for a pass")
    parser.add_argument("--up", default="", help="further flags of `metalog up`")
    given = parser.parse_args()
    with fresh_cluster(given.servers.resolve(), given.data.resolve(), f"{UP} {given.up}") as cluster:
        show("empty", cluster)
        shipments = f"--shipments {cluster.folder}/shipments --live {5 * given.steps // 2}"
        cluster.bench(f"{shipments} --record-bytes 32 --functions 4000 age --steps {given.steps}")
        time.sleep(5)
        show("full", cluster)
        cluster.kill("storage0")
        began = time.monotonic()
        cluster.run("up --timeout 600")
        tail = int(cluster.run("append probe x --id probe"))
        print(f"a restart until an append is answered: {time.monotonic() - began:.1f} s")
        show("restarted", cluster)
        cluster.run(f"trim --before {tail}")
        time.sleep(30)
        show("30 s after a trim of everything", cluster)
        if given.garbage:
            await_pass(cluster)


if __name__ == "__main__":
    main()
