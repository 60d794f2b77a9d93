#!/usr/bin/env python3
"""Empties one of three storage nodes, and times its refill, at rest or beside the main job."""

import argparse
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import ROOT, Cluster, fresh_cluster

VICTIM = "storage2"
THREE_LOOPS = "--storage 3 --storage-loops 1 --shards 12 --engines 1 --set storage.recent=64MiB"


def await_pulled(cluster: Cluster, size_bytes: float) -> tuple[float, dict[str, float]]:
    while True:
        try:
            metrics = cluster.metrics_of(VICTIM)
            if metrics["storage_pulled_bytes_total"] > size_bytes:
                return time.monotonic(), metrics
        except OSError:
            pass  # It has yet to listen.
        time.sleep(0.05)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=3_500_000)
    parser.add_argument("--rate", type=int, default=0, help="of the main job, in steps a second")
    parser.add_argument("--seconds", type=int, default=5, help="of the main job; about those of the refill")
    parser.add_argument("--metalog", type=Path, default=ROOT / "build/bin/metalog")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    options = parser.parse_args()
    job = f"--rate {options.rate} --warmup 1 --seconds {options.seconds} --threads 1"
    with fresh_cluster(options.metalog, options.data, THREE_LOOPS) as cluster, ThreadPoolExecutor() as pool:
        cluster.bench(f"--functions 2000 fill --records {options.records}")
        stored_bytes = cluster.metrics_of(VICTIM)["log_stored_bytes"]
        calm = cluster.bench(f"{job} --seed 2") if options.rate else None
        cluster.kill(VICTIM)
        shutil.rmtree(cluster.data_of(VICTIM))
        load = pool.submit(cluster.bench, f"{job} --seed 3") if options.rate else None
        time.sleep(1)
        pool.submit(cluster.run, "up --timeout 600")
        began, _ = await_pulled(cluster, 0)
        ended, metrics = await_pulled(cluster, 0.9 * stored_bytes)
        gigabytes = metrics["storage_pulled_bytes_total"] / 1e9
        if calm and load:
            before, during = (result["append_ms"]["p99"] for result in (calm, load.result()))
            print(f"append p99 {during:.1f} ms, and {before:.1f} before;", end=" ")
        print(f"{metrics['process_cpu_seconds_total'] / gigabytes:.1f} s of CPU a GB;", end=" ")
        print(f"{1000 * gigabytes / (ended - began):.0f} MB/s for {ended - began:.1f} s")


if __name__ == "__main__":
    main()
