#!/usr/bin/python3 -B
"""Ages a log until it is far larger than storage's caches, and measures the main job on it.

It checks every answer, and stops at a wrong one. README.md explains the parts and the results.
"""

import argparse
import json
import signal
import sys
from pathlib import Path

from parts import FULL_SIZE, HEADLINE_SHARE, Parts
from rig import Setup, scaled_cluster

BUILT = Path(__file__).resolve().parents[2] / "build/bin/metalog"
PARTS = ("closed", "rate", "wakes", "faults")
MIXES = {
    "main": "",
    "wide": "--lengths lognormal --paces lognormal --sizes lognormal",
    "heavy": "--lengths pareto --paces pareto --sizes pareto",
}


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
    add("--only", nargs="+", choices=(*PARTS, "kills", "scan"), default=PARTS, help="rate includes closed")
    add("--shares", nargs="+", type=float, default=[0.1, 0.02, 0.3], help="of cold resumes, for deep rates")
    add("--mix", choices=MIXES, default="main", help="of shipments' lengths and paces, and records' sizes")
    add("--seed", type=int, default=1)
    add("--seconds", type=float, default=20, help="how long each result must hold")
    add("--live", type=int, default=FULL_SIZE, help="shipments for each loop of a storage node")
    add("--age-without-reads", action="store_true", help="as after a bulk load, and much quicker")
    add("--turns", type=float, default=2, help="how long the ageing is, in steps of 32 for each shipment")
    add("--where", nargs="+", default=[], help="say where the time went, in results whose names have these")
    add("--up", default="--cores 6", help="flags of `metalog up`, as in --up='--cores 24'")
    add("--tls", action="store_true", help="between the nodes")
    add("--bench", default="", help="further flags of `metalog bench`")
    add("--report", type=path, help="a file for all figures, as JSON")
    arguments = parser.parse_args()
    if arguments.live < 1000 or arguments.seconds < 0.2 or arguments.seed < 0:
        parser.error("--live must be at least 1000, --seconds at least 0.2, and --seed at least 0")
    if not 1 <= arguments.turns <= 100:
        parser.error("--turns must be from 1 to 100")
    if not all(0 < share <= 1 for share in arguments.shares):
        parser.error("--shares must be above 0, and at most 1")
    if "kills" in arguments.only and not ("rate" in arguments.only and HEADLINE_SHARE in arguments.shares):
        parser.error(f"kills needs the part rate, with the share {HEADLINE_SHARE}")
    return arguments


def main() -> None:
    arguments = parse()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped by a signal"))
    setup = Setup(
        servers=arguments.servers,
        generator=arguments.generator,
        data=arguments.data,
        up_flags=arguments.up,
        bench_flags=f"{MIXES[arguments.mix]} {arguments.bench}",
        live_for_a_loop=arguments.live,
        seed=arguments.seed,
        tls=arguments.tls,
    )
    with scaled_cluster(setup) as rig:
        parts = Parts(rig, arguments.seconds, arguments.where)
        parts.age("" if arguments.age_without_reads else "--reads", arguments.turns)
        if {"closed", "rate"} & set(arguments.only):
            parts.closed_loop()
        if "rate" in arguments.only:
            parts.deep_rates(arguments.shares)
            parts.closed_loop("closed loop, later")
        if "wakes" in arguments.only:
            parts.wakes()
        if "scan" in arguments.only:
            parts.scan()
        parts.note_depth()
        if "faults" in arguments.only:
            parts.faults()
        if "kills" in arguments.only:
            parts.kills()
    if arguments.report:
        arguments.report.write_text(json.dumps(parts.results, indent=1))


if __name__ == "__main__":
    main()
