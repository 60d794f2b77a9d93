#!/usr/bin/env python3
"""Checks the promises from outside: runs a bank on a local cluster under faults, and judges what clients saw.

It was written from the user documentation alone, and shares no code with `metalog check`.
Other flags, such as --f 2 --sequencers 5 --storage 6, go to `metalog up`.
"""

import argparse
import collections
import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python/src"))

import recorder
from bank import Site
from clocks import now
from judge import judge
from trouble import FAULTS, Cluster
from ways import Access

ROOT = Path(__file__).resolve().parents[2]
INSIDE = "METALOG_OUTSIDE_HAS_OWN_NETWORK"


def make_trouble(cluster: Cluster, until: float) -> None:
    done: collections.Counter[str] = collections.Counter()
    rounds = (cluster.random.sample(FAULTS, len(FAULTS)) for _ in itertools.count())
    for fault in itertools.chain.from_iterable(rounds):
        cluster.linger()
        if now() > until:
            break
        start = now()
        fault(cluster)
        cluster.await_health()
        done[fault.__name__] += 1
        print(f"{fault.__name__}: healthy again after {now() - start:.1f} s", flush=True)
    print("faults:", done.total(), dict(done))


def record(cluster: Cluster, folder: Path, options: argparse.Namespace) -> int:
    """Leaves the evidence in the folder, and gives the number of the benchmark's wrong answers and errors."""
    engines = cluster.nodes("engine")
    access = Access([node["address"] for node in engines], [node["http"] for node in engines])
    site = Site("local", folder, access, options.seed, options.keep, options.rest, options.window)
    clients = recorder.Recorder(site, options.processes, audits=True)
    load = [f"--{name}={getattr(options, name)}" for name in ("rate", "seconds", "seed")]
    command = cluster.command("bench", *load, *options.load.split(), f"--retention={options.keep}", "--json")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
        try:
            time.sleep(2)
            make_trouble(cluster, now() + options.seconds - 5)
            report = json.loads(bench.communicate(timeout=120)[0])
        finally:
            bench.kill()
    print("benchmark:", {key: value for key, value in report.items() if not isinstance(value, dict | list)})
    for example in report["wrong_examples"]:
        print("wrong:", example)
    clients.close()
    cluster.kill_all()
    (folder / "ended").touch()
    clients.finish()
    (folder / "outages").write_text("".join(f"begin {start}\nend {end}\n" for start, end in cluster.outages))
    return int(report["wrong_answers"] + report["errors"])


def enter_own_network() -> None:
    """Where it may, runs again with ports that no other cluster can take while a node is down."""
    launcher = str(ROOT / "tests/support/in-own-network")
    if (
        INSIDE not in os.environ
        and not subprocess.run([launcher, "true"], capture_output=True, check=False).returncode
    ):
        os.execve(launcher, [launcher, sys.executable, *sys.orig_argv[1:]], os.environ | {INSIDE: "1"})


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary", type=Path, default=ROOT / "build/bin/metalog")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument(
        "--rate", type=int, default=20_000, help="steps a second of `metalog bench` beside it"
    )
    parser.add_argument("--load", default="", help="more flags for that, as in --load='--several-tags 0.5'")
    parser.add_argument("--judge", type=Path, help="only judge the folder that a failed run has left")
    recorder.add_options(parser)
    options, flags = parser.parse_known_args()
    if options.judge:
        return 0 if judge([options.judge]) else 1
    enter_own_network()
    folder = Path(tempfile.mkdtemp(prefix="metalog-outside-"))
    print("in", folder, flush=True)
    cluster = Cluster(options.binary.resolve(), folder / "cluster", options.seed)
    try:
        cluster.do("up", f"--set=retention.ids={round(options.window * 1000)}ms", *flags)
        failures = record(cluster, folder, options)
    finally:
        cluster.do("down")
    if not judge([folder]) or failures:
        return 1
    shutil.rmtree(folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
