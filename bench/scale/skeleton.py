#!/usr/bin/env python3
"""Runs the skeleton on a list of hosts, and prints the steps a second of all relays together.

The list is as for run.py. A host takes part once for each of the roles sequencer, storage and relay that it
has. The program needs the same path on every host. See bench/scale/README.md.
"""

import argparse
import re
import shlex
import statistics
import subprocess
import sys
from pathlib import Path

_ROLES = ("sequencer", "storage", "relay")
_RESULT = re.compile(r"(\d+) steps/s, step (\S+), read (\S+)/(\S+), append (\S+)/(\S+) ms")


def hosts_by_role(path: Path) -> dict[str, list[str]]:
    lines = [words for line in path.read_text().splitlines() if (words := line.split("#")[0].split())]
    return {
        role: [host for host, *roles in lines if role in (word.split("=")[0] for word in roles)]
        for role in _ROLES
    }


def summarize(outputs: list[str]) -> str:
    rates, steps, reads, slow_reads, appends, slow_appends = zip(
        *(map(float, result) for result in _RESULT.findall("".join(outputs))), strict=True
    )
    step = sum(rate * step for rate, step in zip(rates, steps, strict=True)) / sum(rates)
    return (
        f"{sum(rates):.0f} steps/s from {len(rates)} relays, mean step {step:.1f} ms. "
        f"Their median p50 and worst p99: read {statistics.median(reads):.1f}/{max(slow_reads):.1f}, "
        f"append {statistics.median(appends):.1f}/{max(slow_appends):.1f} ms."
    )


def commands(by_role: dict[str, list[str]], binary: Path, options: list[str]) -> list[tuple[str, str]]:
    """Each node's host and shell command."""
    hosts = [host for role in _ROLES for host in by_role[role]]
    words = [f"sequencers={len(by_role['sequencer'])}", f"storage={len(by_role['storage'])}", *options]
    start = f"echo {shlex.join(hosts)} | {shlex.quote(str(binary.resolve()))} /dev/stdin"
    return [(host, f"{start} {index} {shlex.join(words)}") for index, host in enumerate(hosts)]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=Path, required=True)
    parser.add_argument("--binary", type=Path, required=True, help="build/bin/skeleton")
    parser.add_argument("--start", default="ssh {host}", help="runs a shell command on {host} (%(default)s)")
    parser.add_argument("options", nargs="*", metavar="NAME=VALUE", help="see skeleton/options.h")
    arguments = parser.parse_args()
    by_role = hosts_by_role(arguments.hosts)
    if not all(by_role.values()):
        parser.error("the list needs sequencers, storage nodes and relays")
    nodes = []
    for host, command in commands(by_role, arguments.binary, arguments.options):
        start = shlex.split(arguments.start.format(host=host))
        nodes.append(subprocess.Popen([*start, command], stdout=subprocess.PIPE, text=True))
    outputs = [node.communicate()[0] for node in nodes]
    if any(node.returncode != 0 for node in nodes):
        return 1
    print(summarize(outputs))
    return 0


if __name__ == "__main__":
    sys.exit(main())
