#!/usr/bin/python3 -B
"""Upgrades, grows, floods, hurts and shrinks a cluster under load, and prints its late seconds."""

import argparse
import importlib.util
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[1] / folder) for folder in ("scale", "deep")]
from host import Host
from launch import launch, names_in
from phases import PHASES, Drill

BUILT = Path(__file__).resolve().parents[2] / "build/bin"


def parse() -> argparse.Namespace:
    def path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(
        description=__doc__, allow_abbrev=False, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--binary", type=path, default=BUILT / "metalog", help="the release to begin with")
    parser.add_argument("--next", type=path, default=BUILT / "metalog-next", help="the release to upgrade to")
    parser.add_argument(
        "--dir", type=path, default=Path(tempfile.gettempdir()), help="where data and logs go"
    )
    parser.add_argument(
        "--peak", type=float, help="steps a second of the first hosts, in place of measuring it"
    )
    parser.add_argument("--load", type=float, default=0.6, help="the share of that peak to begin with")
    parser.add_argument("--keep", type=int, default=20, help="seconds of the log to keep")
    parser.add_argument(
        "--deep", type=int, default=0, metavar="N", help="age N held shipments first, with small caches"
    )
    parser.add_argument("--seconds", type=float, default=10, help="how long the flood and the loss last")
    parser.add_argument("--until", choices=PHASES, metavar="PHASE", help="the last phase to run")
    parser.add_argument("--limit", type=int, default=900, help="seconds after which it is cut short")
    parser.add_argument("--report", type=path, help="a file for the results, as JSON")
    parser.add_argument("--plot", type=path, help="a file for a picture of them; needs matplotlib")
    many = parser.add_argument_group("many machines")
    many.add_argument(
        "--hosts", type=path, help="a file of 9, 18, 27... names; without it, all run on this machine"
    )
    many.add_argument("--secret-file", type=path, help="from `metalog secret`")
    many.add_argument("--start", default="ssh {host}", help="runs a shell command on {host}")
    many.add_argument("--host", help="run only this host's part, if you start the parts yourself")
    parser.add_argument("--shares-cores", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.hosts and (not arguments.secret_file or (len(names_in(arguments.hosts)) or 1) % 9):
        parser.error("--hosts needs --secret-file, and a multiple of nine hosts")
    if arguments.plot and not arguments.host and not importlib.util.find_spec("matplotlib"):
        parser.error("--plot needs matplotlib")
    return arguments


def run_part(arguments: argparse.Namespace) -> bool:
    def cut_short(*_: object) -> None:
        raise TimeoutError(f"--limit {arguments.limit} has passed")

    signal.signal(signal.SIGALRM, cut_short)
    signal.alarm(arguments.limit)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    names = names_in(arguments.hosts)
    if arguments.shares_cores:
        cores = sorted(os.sched_getaffinity(0))
        parts = len(names) if len(cores) >= len(names) else len(names) // 3
        each = len(cores) // parts
        os.sched_setaffinity(0, cores[each * (names.index(arguments.host) % parts) :][:each] or cores)
    with Host(arguments) as host:
        return Drill(arguments, names, host).run()


def main() -> bool:
    arguments, script = parse(), Path(__file__).resolve()
    if arguments.hosts:
        return (
            run_part(arguments)
            if arguments.host
            else launch(arguments.hosts, arguments.start, sys.argv[1:], script)
        )
    os.environ["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"  # The parts get this Python.
    with tempfile.TemporaryDirectory() as folder:
        hosts, secret = Path(folder, "hosts"), f"{folder}/secret"
        hosts.write_text("".join(f"127.0.1.{number}\n" for number in range(1, 10)))
        subprocess.run([arguments.binary, "secret", secret], check=True, stdout=subprocess.DEVNULL)
        return launch(hosts, "sh -c", [*sys.argv[1:], "--secret-file", secret, "--shares-cores"], script)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
