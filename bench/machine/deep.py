#!/usr/bin/env python3
"""Runs the main job on one storage loop, beside many kept records and by turns on an empty one.

The kept records have 16 bytes of data, and take about 90 bytes of disk each with their index.
"""

import argparse
import time
from pathlib import Path

from cluster import ROOT, fresh_cluster
from measure import measure, summary

ONE_LOOP = "--storage 1 --f 0 --shards 2 --engines 3"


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
        deep.run(f"bench --record-bytes 16 --functions 16000 --threads 3 fill --records {records}")
        print(f"filled in {time.monotonic() - began:.0f} s", flush=True)
        for seed in range(1, options.runs + 1):
            job = f"{options.bench} --seed {seed}"
            print("empty:", summary(measure(options.metalog, options.data, ONE_LOOP, job)), flush=True)
            print("deep: ", summary(deep.bench(job)), flush=True)
        storage = deep.metrics("storage")
        names = ("index_postings", "index_files", "index_filter_bytes", "process_resident_memory_bytes")
        print(" ".join(f"{name}={storage[name]:.0f}" for name in names))


if __name__ == "__main__":
    main()
