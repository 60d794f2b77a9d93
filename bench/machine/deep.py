#!/usr/bin/env python3
"""Runs the main job on one storage loop, beside many kept records and by turns on an empty one.

The loop is then killed, its index is damaged, and old workflows resume. The kept records have 8 bytes of
data, and take about 70 bytes of disk each with their index.
"""

import argparse
import time
from pathlib import Path

from cluster import ROOT, Cluster, fresh_cluster
from measure import measure, summary

ONE_LOOP = "--storage 1 --f 0 --shards 2 --engines 3"
RECORD = "--record-bytes 8"
FLIP_GAP_BYTES = 16 << 20


def flip_bits(path: Path) -> int:
    places = range(FLIP_GAP_BYTES // 2, path.stat().st_size, FLIP_GAP_BYTES)
    with path.open("r+b") as file:
        for place in places:
            file.seek(place)
            (byte,) = file.read(1)
            file.seek(place)
            file.write(bytes([byte ^ 1]))
    return len(places)


def crash_and_resume(cluster: Cluster, records: int) -> None:
    cluster.kill("storage0")
    flips = sum(map(flip_bits, cluster.data_of("storage0").rglob("index-*")))
    began = time.monotonic()
    cluster.run("up --timeout 3600")
    print(f"killed, with {flips} bad bits in its index: it serves after {time.monotonic() - began:.1f} s")
    for seed, functions in enumerate((256, 4000, 256), 1):
        job = f"{RECORD} --functions {functions} --seed {seed} --timeout 100"
        result = cluster.bench(f"{job} replay --records {records} --replays 20000")
        print(f"{functions} replays at once:", summary(result), flush=True)


def show(cluster: Cluster, *names: str) -> None:
    storage = cluster.metrics("storage")
    print(*(f"{name}={storage[name]:.0f}" for name in (*names, "process_resident_memory_bytes")), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--millions", type=int, default=500, help="of kept records")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--bench", default="--warmup 4 --seconds 4 --threads 3 --functions 8000")
    parser.add_argument("--metalog", type=Path, default=ROOT / "build/bin/metalog")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    options = parser.parse_args()
    with fresh_cluster(options.metalog, options.data, ONE_LOOP) as deep:
        began = time.monotonic()
        records = options.millions * 1_000_000
        deep.run(f"bench {RECORD} --functions 16000 --threads 3 fill --records {records}")
        print(f"filled in {time.monotonic() - began:.0f} s", flush=True)
        for seed in range(1, options.runs + 1):
            job = f"{options.bench} --seed {seed}"
            print("empty:", summary(measure(options.metalog, options.data, ONE_LOOP, job)), flush=True)
            print("deep: ", summary(deep.bench(job)), flush=True)
        show(deep, "log_stored_bytes", "index_disk_bytes", "index_files", "index_filter_bytes")
        crash_and_resume(deep, records)
        show(deep, "index_mended_pages_total", "index_flushed_bytes_total")


if __name__ == "__main__":
    main()
