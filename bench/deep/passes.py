#!/usr/bin/python3 -B
"""Turns a deep log over several times, and counts what the passes over held tags cost.

Nothing else reads the log meanwhile. The counts are the servers' own, so a busy machine will do.
"""

import argparse
from pathlib import Path

from rig import LOGGED_BYTES, STEPS_FOR_A_SHIPMENT, Setup, scaled_cluster

BUILT = Path(__file__).resolve().parents[2] / "build/bin/metalog"
SLICES_OF_A_TURN = 8


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--servers", type=Path, default=BUILT, help="the program to measure")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    parser.add_argument("--live", type=int, default=125_000, help="shipments")
    parser.add_argument("--turns", type=int, default=6, help="how often to append as much as an ageing does")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--bench", default="", help="further flags of `metalog bench`")
    given = parser.parse_args()
    up = "--storage 1 --storage-loops 1 --f 0 --shards 4 --sequencers 1 --engines 1"
    setup = Setup(
        given.servers.resolve(), BUILT, given.data.resolve(), up, given.bench, given.live, given.seed
    )
    with scaled_cluster(setup) as rig:
        steps = rig.live * STEPS_FOR_A_SHIPMENT // SLICES_OF_A_TURN
        print("GB: appended, freed, read with scratch files, written to held files, and stored in both")
        for done in range(1, given.turns * SLICES_OF_A_TURN + 1):
            rig.bench(f"--functions 1600 age --steps {steps}")
            now = rig.cluster.metrics("storage")
            appended = done * steps * LOGGED_BYTES
            stored = now["log_stored_bytes"]
            read = now["log_disk_read_bytes_total"] + now.get("storage_held_spilled_bytes_total", 0)
            written = now["storage_held_written_bytes_total"]
            row = (
                appended,
                max(appended - stored, 0),
                read,
                written,
                stored + now["storage_held_file_bytes"],
            )
            print(*(f"{size / 1e9:6.2f}" for size in row), flush=True)


if __name__ == "__main__":
    main()
