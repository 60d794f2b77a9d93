#!/usr/bin/env python3
"""Runs tests again and again, and stalls their processes at random, as a busy machine does.

A test that fails here depends on speed or on luck, or has found a race. Arguments after -- go to ctest, and
select the tests. It ends with 1 if any failed.
"""

import argparse
import ctypes
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from multiprocessing import Pool
from pathlib import Path
from typing import Any, NamedTuple

PR_SET_CHILD_SUBREAPER = 36


class Run(NamedTuple):
    name: str
    command: list[str]
    properties: dict[str, Any]
    options: argparse.Namespace


def descendants() -> list[int]:
    children = defaultdict(list)
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(OSError):
            children[int(status_of(pid, "PPid"))].append(pid)
    found = children[os.getpid()]
    for pid in found:
        found += children[pid]
    return found


def status_of(pid: int, field: str) -> str:
    return str(re.findall(rf"{field}:\s*(\S+)", Path(f"/proc/{pid}/status").read_text())[0])


def stall(pids: list[int], seconds: float) -> None:
    """A process that the test itself has stopped, before or meanwhile, stays stopped."""
    stopped = []
    for pid in pids:
        with suppress(OSError):
            if status_of(pid, "State") != "T" and not is_asked_to_stop(pid):
                os.kill(pid, signal.SIGSTOP)
                stopped.append(pid)
    time.sleep(seconds)
    for pid in reversed(stopped):
        with suppress(OSError):
            if status_of(pid, "State") != "T" or not is_asked_to_stop(pid):
                os.kill(pid, signal.SIGCONT)


def is_asked_to_stop(pid: int) -> bool:
    return bool(int(status_of(pid, "ShdPnd"), 16) >> (signal.SIGSTOP - 1) & 1)


def await_end(pid: int, seconds: float) -> int | None:
    """Also reaps the orphans, such as a local cluster's nodes."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        ended, status = os.waitpid(-1, os.WNOHANG)
        if ended == pid:
            return os.waitstatus_to_exitcode(status)
        time.sleep(0 if ended else 0.005)
    return None


def perform(run: Run) -> bool:
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    options, draw, began = run.options, random.Random(), time.monotonic()
    variables = dict(pair.split("=", 1) for pair in run.properties.get("ENVIRONMENT", []))
    prefix = run.name.replace("/", "-") + "."
    with tempfile.NamedTemporaryFile("a", dir=options.logs, prefix=prefix, delete=False) as log:
        folder = run.properties["WORKING_DIRECTORY"]
        test = subprocess.Popen(run.command, cwd=folder, env=os.environ | variables, stdout=log, stderr=log)
        # The gaps start short, or a short test would never be stalled.
        gap = 0.05
        while (status := await_end(test.pid, draw.expovariate(1 / gap))) is None:
            if time.monotonic() - began > run.properties.get("TIMEOUT", 1500):
                break
            pids = descendants()
            victims = pids if draw.random() < 0.5 else draw.sample(pids, min(1, len(pids)))
            seconds = options.longest * draw.random() ** 2
            print(f"[{victims} stall for {seconds:.2f} s, at {time.time():.2f}]", file=log, flush=True)
            stall(victims, seconds)
            gap = min(2 * gap, options.gap)
    for pid in descendants():
        with suppress(OSError):
            os.kill(pid, signal.SIGKILL)
    passed = status in (0, run.properties.get("SKIP_RETURN_CODE", 0))
    if passed:
        Path(log.name).unlink()
    verdict = f"FAILED ({log.name})" if not passed else "skipped" if status else "ok"
    print(f"{verdict} {run.name} {time.monotonic() - began:.0f} s", flush=True)
    return passed


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--build", default="build-sanitize", help="the build folder")
    parser.add_argument("--rounds", type=int, default=10, help="how often each test runs")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="tests at once")
    parser.add_argument("--longest", type=float, default=3, help="seconds that a stall may last")
    parser.add_argument("--gap", type=float, default=2, help="seconds between stalls, on average")
    parser.add_argument("--logs", default=tempfile.gettempdir(), help="where failed tests' output stays")
    parser.add_argument("selection", nargs="*", help="such as -L '^runtime$'")
    options = parser.parse_args()
    listing = ["ctest", "--test-dir", options.build, "--show-only=json-v1", *options.selection]
    runs = []
    for test in json.loads(subprocess.check_output(listing))["tests"]:
        properties = {each["name"]: each["value"] for each in test["properties"]}
        if not properties.get("DISABLED"):
            runs.append(Run(test["name"], test["command"], properties, options))
    shuffled = [run for _ in range(options.rounds) for run in random.sample(runs, len(runs))]
    with Pool(options.jobs) as pool:
        failures = list(pool.imap_unordered(perform, shuffled)).count(False)
    print(f"{failures} of {len(shuffled)} runs failed")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
