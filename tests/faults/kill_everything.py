#!/usr/bin/env python3
"""Kills every process of a `metalog up` cluster under load, brings it up again, and checks what clients saw.

The recorder ends by repeating its appends and reading the whole log, so the check shows that every
acknowledged record is there with its number, and that retries return those numbers.
"""

import argparse
import json
import os
import signal
import sys
import time
from pathlib import Path

from cluster import Client, Failed, add_common_options, in_work_folder, log
from load import Recorder, check
from sandbox import run


def tail(client: Client) -> int:
    return int(client.run("tail"))


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def kill_all(client: Client) -> None:
    pids = [node["pid"] for node in json.loads(client.run("status", "--json"))["nodes"]]
    if not all(pids):
        raise Failed(f"a node has crashed: {client.run('status')}")
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    log(f"killed {len(pids)} processes")
    while any(map(is_running, pids)):
        time.sleep(0.01)


def wait_for_appends(client: Client, count: int) -> None:
    goal, deadline = tail(client) + count, time.monotonic() + 60
    while tail(client) < goal:
        if time.monotonic() > deadline:
            raise Failed("the log doesn't grow")
        time.sleep(0.1)


def test(binary: Path, folder: Path, seed: int, times: int) -> None:
    where = ["--dir", str(folder / "cluster")]
    client = Client(binary, folder, where)
    try:
        run(binary, "up", *where)
        recorder = Recorder(client, seed, 3000)
        try:
            for _ in range(times):
                wait_for_appends(client, 1500)
                kill_all(client)
                run(binary, "up", *where)
            wait_for_appends(client, 500)
            recorder.finish()
        finally:
            recorder.abandon()
        check(client)
    finally:
        run(binary, "down", *where)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_common_options(parser)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--times", type=int, default=3)
    arguments = parser.parse_args()
    return in_work_folder(
        arguments, lambda folder: test(arguments.binary, folder, arguments.seed, arguments.times)
    )


if __name__ == "__main__":
    sys.exit(main())
