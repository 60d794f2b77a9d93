#!/usr/bin/python3 -B
"""Ages a few shipments until some have thousands of records, and then replays them again and again.

It checks every answer, and stops at a wrong one. README.md explains the results.
"""

import argparse
import signal
import sys
from collections import defaultdict
from pathlib import Path

from rig import LOGGED_BYTES, Report, Rig, Setup, scaled_cluster
from run import BUILT, MIXES

# Live shipments are drawn in proportion to their lengths only after many have ended.
STEPS_FOR_A_SHIPMENT = 1000
KEPT_SHARE = 0.8
FUNCTIONS = 200


def parse() -> argparse.Namespace:
    def path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(
        description=__doc__, allow_abbrev=False, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--servers", type=path, default=BUILT, help="the program to measure, of any release from 0.5.0 on")
    add("--generator", type=path, default=BUILT, help="the program that makes the load")
    add("--data", type=path, default=Path("/var/tmp"), help="a folder on the disk to use")
    add("--seed", type=int, default=1)
    add("--live", type=int, default=2000, help="shipments for each loop of a storage node")
    add("--record-bytes", type=int, default=512, help="the mean; the largest have a thousand times as many")
    add("--rates", nargs="+", type=int, default=[500, 1000], help="of the calm runs, in steps a second")
    add("--replays", type=float, default=0.25, help="the share of their steps that begin with a replay")
    add("--seconds", type=float, default=10, help="for each result")
    add("--up", default="--cores 6", help="flags of `metalog up`, as in --up='--set storage.live=32MiB'")
    return parser.parse_args()


def show(name: str, report: Report) -> None:
    spent = defaultdict(float, report["spent"])
    steps = max(report["steps"], 1)

    def each(*names: str, unit: float = 1) -> str:
        return "+".join(f"{spent[name] / steps / unit:.2f}" for name in names)

    print(
        f"{name}: {report['steps_per_s']:.0f} steps/s, "
        f"read p50 {report['read_ms']['p50'] or 0:.1f} ms, p99 {report['read_ms']['p99'] or 0:.1f} ms | "
        f"reads {each('storage_page_reads_total', 'log_disk_reads_total', 'index_reads_total')}, "
        f"{each('storage_page_written_bytes_total', unit=1e3)} kB of pages written, "
        f"loops {each('storage_loops_s', unit=1e-6)} us; {report['errors']} errors, {report['shed']} shed",
        flush=True,
    )


def age(rig: Rig) -> None:
    steps = rig.live * STEPS_FOR_A_SHIPMENT
    report = rig.timed_bench(f"--functions {rig.live // 2} age --steps {steps}")
    if report["errors"]:
        raise RuntimeError(f"the ageing failed: {report['first_error']}")
    rig.cluster.run(f"trim --before {int(steps * (1 - KEPT_SHARE))}")
    show("ageing", report)


def main() -> None:
    arguments = parse()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped by a signal"))
    setup = Setup(
        servers=arguments.servers,
        generator=arguments.generator,
        data=arguments.data,
        up_flags=arguments.up,
        bench_flags=f"{MIXES['heavy']} --record-bytes {arguments.record_bytes}",
        live_for_a_loop=arguments.live,
        seed=arguments.seed,
        kept_bytes_for_a_shipment=2 * STEPS_FOR_A_SHIPMENT * (LOGGED_BYTES + arguments.record_bytes),
        cold_after=1,
    )
    with scaled_cluster(setup) as rig:
        age(rig)
        lasts = f"--functions {FUNCTIONS} --seconds {arguments.seconds}"
        for name in "first wakes", "wakes":
            show(name, rig.timed_bench(f"{lasts} --wake 4"))
        for rate in arguments.rates:
            show(f"calm at {rate}", rig.timed_bench(f"{lasts} --rate {rate} --cold {arguments.replays}"))


if __name__ == "__main__":
    main()
