#!/usr/bin/env python3
"""Runs a scenario of bench/scale on a small cluster, with a network namespace for each machine.

It judges answers and the recorded history, and no latency.
"""

import argparse
import json
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "tests/faults"), str(ROOT / "bench/scale")]

import sandbox  # noqa: E402
from launch import launch  # noqa: E402

SKIPPED = 77
MACHINES = ["engine=2 relay"] * 3 + ["sequencer"] * 3 + ["storage"] * 3
LOAD = (
    "--shards 6 --own-shard --rate 600 --hot-rate 600 --functions 30 --warmup 1 --trim 30 --history-sample 1"
)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--binary", required=True)
    arguments = parser.parse_args()
    if not sandbox.enter():
        print("skipped: it needs the right to make network namespaces, and nft")
        return SKIPPED
    network = sandbox.Network()
    for host in range(len(MACHINES)):
        network.add_host(host)
        Path(f"/run/netns/{network.address(host)}").symlink_to(f"host{host}")
    with tempfile.TemporaryDirectory() as name:
        hosts, secret, report = (Path(name) / file for file in ("hosts", "secret", "report"))
        hosts.write_text("".join(f"{network.address(i)} {roles}\n" for i, roles in enumerate(MACHINES)))
        sandbox.run(arguments.binary, "secret", secret)
        words = [arguments.scenario, "--binary", arguments.binary, "--dir", name, *LOAD.split()]
        words += ["--secret-file", str(secret), "--report", str(report)]
        if not launch(hosts, "nsenter --net=/run/netns/{host} sh -c", words):
            return 1
        result = json.loads(report.read_text())
    assert result["history"] and result["events"]
    assert all(load["steps"] > 0 for load in result["loads"].values())
    return 0


if __name__ == "__main__":
    sys.exit(main())
