#!/usr/bin/env python3
"""Runs a scenario at a fraction of the full size, or all of it, on this machine with slowed clocks.

A size of 10 is 600 engines, 200 shards, 60 storage nodes, 30 relays, 40,000 functions and 2M steps/s.
Other arguments go to run.py. It needs root, and `ninja -C build metalog slow_clock`.
"""

import argparse
import os
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenario")
    parser.add_argument("--size", type=int, default=10, help="in tenths of the full size (%(default)s)")
    parser.add_argument("--slow", type=int, default=16, help="%(default)s suits the full size on 32 cores")
    parser.add_argument("--no-relays", action="store_true")
    parser.add_argument("--binary", default=ROOT / "build/bin/metalog")
    own, others = parser.parse_known_args()
    size = own.size
    machines = f"{6 * size}*engine=10,5*sequencer,{6 * size}*storage,{0 if own.no_relays else 3 * size}*relay"
    options = {
        "binary": own.binary,
        "slow": own.slow,
        "machines": machines,
        "shards": 20 * size,
        "rate": 200_000 * size,
        "hot-rate": 20_000 * size,
        "functions": 4000 * size,
        "warmup": 4,
        "trim": 3,
        "history-sample": 10 * size,
    }
    words = [word for key, value in options.items() for word in (f"--{key}", str(value))]
    words += [] if own.scenario == "paused-shard" else ["--no-own-shard"]
    script = ROOT / "tests/scale/small_run.py"
    os.execv(script, [script, own.scenario, *words, *others])


if __name__ == "__main__":
    main()
