#!/usr/bin/env python3
"""Runs a scenario of bench/scale on this machine, with a network namespace for each host.

It judges answers and the recorded history, and no latency. Other arguments go to run.py.
"""

import argparse
import contextlib
import json
import shlex
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "tests/faults"), str(ROOT / "bench/scale")]

import sandbox  # noqa: E402
from launch import launch  # noqa: E402

SKIPPED = 77
LATE = "--start-at passed"
SMALL_CLUSTER = "3*engine=2 relay,3*sequencer,3*storage"
LOAD = (
    "--shards 6 --own-shard --rate 600 --hot-rate 600 --functions 30 --warmup 1 --trim 30 --history-sample 1"
)


class BeganLate(Exception):
    pass


def slowing(binary: str, factor: int) -> str:
    """What to put before a command."""
    if factor == 1:
        return ""
    library = Path(binary).with_name("slow_clock.so").resolve(strict=True)
    return shlex.join(
        ["env", f"LD_PRELOAD={library}", f"SLOW_CLOCK={factor} {time.monotonic_ns()} {time.time_ns()}"]
    )


def only_began_late(folder: Path, report: Path) -> bool:
    """The generators must connect before a start that all machines have agreed on."""
    was_late = any(LATE in log.read_text(errors="replace") for log in folder.glob("*/*/out/*.log"))
    failures = json.loads(report.read_text())["failures"] if report.exists() else []
    return was_late and all(LATE in failure for failure in failures)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenario")
    parser.add_argument("--binary", required=True)
    parser.add_argument("--machines", default=SMALL_CLUSTER, help="their counts and roles (%(default)s)")
    parser.add_argument("--report", type=Path)
    parser.add_argument("--slow", type=int, default=1, help="slows all clocks by this factor")
    arguments, others = parser.parse_known_args()
    groups = (group.split("*") for group in arguments.machines.split(","))
    machines = [roles for count, roles in groups for _ in range(int(count))]
    if not sandbox.enter():
        print("skipped: it needs the right to make network namespaces, and nft")
        return SKIPPED
    network = sandbox.Network()
    for host in range(len(machines)):
        network.add_host(host)
        Path(f"/run/netns/{network.address(host)}").symlink_to(f"host{host}")
    host_list = "".join(f"{network.address(i)} {roles}\n" for i, roles in enumerate(machines))
    # A busy machine may miss the first start. Only a cluster that keeps its clients out misses the second.
    for lead in ([], ["--lead", "30"]):
        with contextlib.suppress(BeganLate):
            return run(arguments, host_list, others + lead)
    return 1


def run(arguments: argparse.Namespace, host_list: str, others: list[str]) -> int:
    with tempfile.TemporaryDirectory() as name:
        hosts, secret = Path(name, "hosts"), Path(name, "secret")
        report = arguments.report or Path(name, "report")
        hosts.write_text(host_list)
        sandbox.run(arguments.binary, "secret", secret)
        words = [arguments.scenario, "--binary", arguments.binary, "--dir", name, *LOAD.split()]
        words += ["--secret-file", str(secret), "--report", str(report), *others]
        start = f"nsenter --net=/run/netns/{{host}} {slowing(arguments.binary, arguments.slow)} sh -c"
        if not launch(hosts, start, words):
            if only_began_late(Path(name), report):
                raise BeganLate
            return 1
        result = json.loads(report.read_text())
    assert arguments.scenario == "calm" or (result["history"] and result["events"])
    assert all(load["steps"] > 0 for load in result["loads"].values())
    return 0


if __name__ == "__main__":
    sys.exit(main())
