#!/usr/bin/env python3
"""Uses shared state, transactions, a queue and a lock under random faults, and checks what the callers saw.

Callers are killed and frozen too, the log is trimmed all the while, and a backup of the run is restored.
"""

import argparse
import contextlib
import itertools
import json
import os
import signal
import subprocess
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import object_checker
import random_faults
from backups import Backups, restored
from cluster import PATIENCE_S, Cluster, Failed, log, open_cluster
from object_caller import ACCOUNTS, Caller
from object_checker import Call

sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python/src"))
import metalog

CALLERS = 4


class Callers:
    def __init__(self, cluster: Cluster, flags: dict[str, str], seed: int) -> None:
        self._folder = cluster.client.folder
        self._flags = flags
        self._random = Random(seed)
        self._numbers = itertools.count(1000 * seed)
        self._processes = [self._start() for _ in range(CALLERS)]

    def harass(self, closed: threading.Event) -> None:
        try:
            while not closed.wait(self._random.uniform(0, 0.8)):
                victim = self._processes[index := self._random.randrange(CALLERS)]
                if self._random.random() < 0.4:
                    _kill(victim)
                    self._processes[index] = self._start()
                else:
                    victim.send_signal(signal.SIGSTOP)
                    closed.wait(self._random.uniform(0, 1.2))
                    victim.send_signal(signal.SIGCONT)
        finally:
            with contextlib.ExitStack() as each:
                for process in self._processes:
                    each.callback(_kill, process)

    def calls(self) -> list[Call]:
        lines = (line for path in self._folder.glob("*.calls") for line in path.read_text().split("\n")[:-1])
        return list({call["call"]: call for call in map(json.loads, lines)}.values())

    def _start(self) -> subprocess.Popen[bytes]:
        number, engines = next(self._numbers), self._flags["--endpoint"].split(",")
        self._random.shuffle(engines)
        settings = {f"METALOG_{flag[2:].upper()}": value for flag, value in self._flags.items()}
        settings["METALOG_ENDPOINT"] = ",".join(engines)
        command = [sys.executable, "-B", str(Path(__file__).with_name("object_caller.py")), str(number)]
        with (self._folder / f"{number}.calls").open("ab") as output:
            return subprocess.Popen(command, stdout=output, env=os.environ | settings)


def _kill(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    if process.wait() != -signal.SIGKILL:
        raise Failed("a caller got an error that no fault explains")


def trim(client: metalog.Client, keep: int, closed: threading.Event) -> None:
    for forget in itertools.cycle([False, True]):
        if closed.wait(0.3):
            return
        with contextlib.suppress(metalog.MetalogError):
            client.trim(max(client.tail(timeout=1) - keep, 1), forget=forget, timeout=1)


def use_calmly(client: metalog.Client) -> list[Call]:
    """It makes a call of each kind, which must all succeed, and leaves the queue empty."""
    calls: list[Call] = []
    caller = Caller(client, 0, lambda call: calls.append(call) if "ended" in call else None)
    caller.read(ACCOUNTS)
    for _ in range(8):
        caller.transfer()
    caller.read(ACCOUNTS)
    caller.put()
    caller.drain()
    caller.hold_lock(PATIENCE_S)
    if failed := [call for call in calls if call["outcome"] != "done" and call["kind"] != "renew"]:
        raise Failed(f"a call failed with no fault: {failed[0]}")
    return calls


def run_faults(cluster: Cluster, arguments: argparse.Namespace) -> None:
    rounds = random_faults.Rounds(cluster, arguments)
    flags = dict(zip(cluster.client.target[::2], cluster.client.target[1::2], strict=True))
    client = metalog.Client(
        flags["--endpoint"], token=flags.get("--token"), ca_file=flags.get("--ca"), timeout=PATIENCE_S
    )
    callers, closed = Callers(cluster, flags, arguments.seed), threading.Event()
    with ThreadPoolExecutor() as pool:
        chores = [
            pool.submit(callers.harass, closed),
            pool.submit(trim, client, arguments.keep or 1 << 60, closed),
        ]
        backups = Backups(cluster, 1, arguments.seed)
        try:
            rounds.run(backups.poll)
            backups.finish()
        finally:
            closed.set()
            backups.abandon()
    for chore in chores:
        chore.result()
    log(f"{rounds.counts.total()} faults: {dict(sorted(rounds.counts.items()))}")
    calls = callers.calls() + use_calmly(client)
    cluster.require_no_crash()
    counts = Counter(f"{call['kind']} {call.get('outcome', 'cut off')}" for call in calls)
    log(f"calls: {dict(sorted(counts.items()))}")
    breaches = list(object_checker.check(calls))
    for backup in backups.kept:
        with restored(cluster, backup) as heir:
            breaches += object_checker.check_restored(calls, use_calmly(heir), backup.start_ns, backup.end_ns)
    breaches += (
        ("the checker missed a planted breach", kind) for kind in object_checker.missed_plants(calls)
    )
    if breaches:
        raise Failed("\n".join(f"{kind}: {call}" for kind, call in breaches[:20]))


def main() -> int:
    parser = random_faults.parser_for(__doc__)
    parser.set_defaults(keep=300)
    arguments = parser.parse_args()
    return open_cluster(arguments, lambda cluster: run_faults(cluster, arguments))


if __name__ == "__main__":
    sys.exit(main())
