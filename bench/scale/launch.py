#!/usr/bin/env python3
"""Starts run.py on every host of a list. The scripts, the list and the binary need the same paths there."""

import argparse
import shlex
import subprocess
import sys
from pathlib import Path

_RUN = Path(__file__).resolve().with_name("run.py")


def names_in(hosts: Path) -> list[str]:
    return [words[0] for line in hosts.read_text().splitlines() if (words := line.split("#")[0].split())]


def launch(hosts: Path, start: str, arguments: list[str], script: Path = _RUN) -> bool:
    runs = []
    for name in names_in(hosts):
        command = ["python3", "-B", str(script), "--hosts", str(hosts.resolve()), "--host", name, *arguments]
        runs.append(subprocess.Popen([*shlex.split(start.format(host=name)), shlex.join(command)]))
    return not any([run.wait() for run in runs])


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other arguments go to run.py.", allow_abbrev=False
    )
    parser.add_argument("--hosts", type=Path, required=True)
    parser.add_argument("--start", default="ssh {host}", help="runs a shell command on {host} (%(default)s)")
    own, others = parser.parse_known_args()
    return 0 if launch(own.hosts, own.start, others) else 1


if __name__ == "__main__":
    sys.exit(main())
