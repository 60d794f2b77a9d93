#!/usr/bin/env python3
"""Checks the promises on a new cluster that runs elsewhere, while someone else makes the faults.

IT TRIMS THE WHOLE LOG. tests/outside/README.md has the steps.
"""

import argparse
import os
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python/src"))

import recorder
from bank import Site
from calls import save
from clocks import exchange_beacons, now
from judge import judge
from ways import Access


def record(options: argparse.Namespace) -> bool:
    if len(options.endpoint) != len(options.url):
        raise ValueError("give one --url for each --endpoint, in the same order")
    options.folder.mkdir(parents=True)
    access = Access(options.endpoint, options.url, options.ca, options.token, options.weak_token)
    site = Site(
        options.name, options.folder, access, options.seed, options.keep, options.rest, options.window
    )
    clients = recorder.Recorder(site, options.processes, options.audit)
    # Beacons go on to the end, so that the final audit is ordered as sharply as the rest.
    beacons = exchange_beacons(
        site.name, options.listen, options.peers, lambda: clients.is_running() or not site.reached("ended")
    )
    save(site.folder / "beacons", beacons)
    clients.finish()
    return True


def mark(options: argparse.Namespace) -> bool:
    with (options.folder / "outages").open("a") as file:
        print(options.edge, now(), *options.endpoints, file=file)
    return True


def words(text: str) -> list[str]:
    return text.split(",")


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("record", help="run the bank until the folder has `closed` and `ended`")
    command.set_defaults(run=record)
    command.add_argument("folder", type=Path, help="a new one")
    command.add_argument("--name", required=True, help="another for each recorder")
    command.add_argument("--endpoint", type=words, required=True, help="engines, with commas")
    command.add_argument("--url", type=words, required=True, help="their HTTP addresses")
    command.add_argument("--ca", default=os.environ.get("METALOG_CA"))
    command.add_argument("--token", default=os.environ.get("METALOG_TOKEN"), help="one with all rights")
    command.add_argument("--weak-token", help="one with no right to bank/, which must be refused")
    command.add_argument("--listen", default="127.0.0.1:0", help="HOST:PORT for other recorders' datagrams")
    command.add_argument("--peers", type=words, default=[], help="where the others listen")
    command.add_argument(
        "--audit", action="store_true", help="read and trim the log: for exactly one recorder"
    )
    recorder.add_options(command)

    command = commands.add_parser("mark", help="on a recorder's machine, note that engines have no quorum")
    command.set_defaults(run=mark)
    command.add_argument("folder", type=Path)
    command.add_argument(
        "edge", choices=["begin", "end"], help="just after the cut, and just before it heals"
    )
    command.add_argument("endpoints", nargs="*", help="as `record` was given them; by default all")

    command = commands.add_parser(
        "judge", help="check all recorders' folders, which must be trusted: pickles"
    )
    command.set_defaults(run=lambda options: judge(options.folders))
    command.add_argument("folders", type=Path, nargs="+")
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse()
    try:
        sys.exit(0 if arguments.run(arguments) else 1)
    except (ValueError, OSError) as error:
        sys.exit(f"apart.py: {error}")
