"""A `metalog up` cluster, and what is done to it. Only the documented commands and signals are used."""

import json
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from clocks import now

Node = dict[str, Any]


class Cluster:
    def __init__(self, binary: Path, folder: Path, seed: int) -> None:
        self.binary, self.folder = binary, folder
        self.random = random.Random(seed)
        self.outages: list[tuple[float, float]] = []
        self.added = 0
        self.ended: set[str] = set()

    def command(self, *words: str) -> list[str]:
        return [str(self.binary), *words, "--dir", str(self.folder)]

    def do(self, *words: str) -> str:
        return subprocess.run(
            self.command(*words), stdout=subprocess.PIPE, text=True, check=True, timeout=180
        ).stdout

    def status(self) -> Any:
        return json.loads(self.do("status", "--json"))

    def nodes(self, *roles: str) -> list[Node]:
        """In random order, but half of the time with the leader first."""
        nodes = [
            node for node in self.status()["nodes"] if node["pid"] and (not roles or node["role"] in roles)
        ]
        self.random.shuffle(nodes)
        return sorted(nodes, key=lambda node: not node["leader"]) if self.random.random() < 0.5 else nodes

    def tolerable(self) -> list[Node]:
        """As many as may fail at once."""
        sequencers = self.nodes("sequencer")
        return self.nodes("storage")[: self.status()["f"]] + sequencers[: len(sequencers) // 2]

    def some(self) -> list[Node]:
        nodes = self.tolerable() + self.nodes("engine", "relay")[:1]
        return self.random.sample(nodes, self.random.randint(1, len(nodes)))

    def send(self, nodes: list[Node], number: signal.Signals) -> None:
        for node in nodes:
            if str(self.folder) not in Path(f"/proc/{node['pid']}/cmdline").read_text():
                raise RuntimeError(f"{node['name']} has ended by itself")
            os.kill(node["pid"], number)
            if number in (signal.SIGKILL, signal.SIGTERM):
                self.ended.add(node["name"])

    def linger(self) -> None:
        time.sleep(self.random.uniform(0.3, 2.5))

    def await_health(self) -> None:
        deadline = now() + 120
        while subprocess.run(self.command("status", "--check"), capture_output=True, check=False).returncode:
            if now() > deadline:
                raise RuntimeError(f"the cluster doesn't heal:\n{self.do('status')}")
            time.sleep(0.2)

    def restart(self, nodes: list[Node], number: signal.Signals = signal.SIGKILL, wipe: bool = False) -> None:
        self.send(nodes, number)
        self.linger()
        while {node["pid"] for node in nodes} & {node["pid"] for node in self.status()["nodes"]}:
            time.sleep(0.1)
        for node in nodes if wipe else []:
            shutil.rmtree(node["dir"])
        # `up` would hide a crash.
        if crashed := {node["name"] for node in self.status()["nodes"] if not node["pid"]} - self.ended:
            raise RuntimeError(f"{crashed} ended by themselves")
        self.ended.clear()
        self.do("up")

    def freeze(self, nodes: list[Node]) -> tuple[float, float]:
        self.send(nodes, signal.SIGSTOP)
        try:
            time.sleep(0.2)  # For the signal to arrive.
            start = now()
            self.linger()
            return start, now()
        finally:
            self.send(nodes, signal.SIGCONT)

    def new_name(self, role: str) -> str:
        self.added += 1
        return f"{role}-new{self.added}"

    def kill(self) -> None:
        self.restart(self.some())

    def terminate(self) -> None:
        self.restart(self.some(), signal.SIGTERM)

    def kill_all(self) -> None:
        self.restart(self.nodes())

    def wipe(self) -> None:
        self.restart(self.tolerable(), wipe=True)

    def kill_all_and_wipe(self) -> None:
        wiped = self.tolerable()
        others = [node for node in self.nodes() if node["name"] not in {lost["name"] for lost in wiped}]
        self.send(others, signal.SIGKILL)
        self.restart(wiped, wipe=True)

    def pause(self) -> None:
        self.freeze(self.some())

    def pause_quorum(self) -> None:
        sequencers = self.nodes("sequencer")
        self.outages.append(self.freeze(sequencers[len(sequencers) // 2 :]))

    def add_drain_remove(self) -> None:
        old = self.nodes("storage")[0]["name"]
        self.do("member", "add", self.new_name("storage"), "--role", "storage")
        self.do("member", "drain", old)
        self.do("member", "remove", old)

    def replace_sequencer(self) -> None:
        self.do("member", "replace", self.nodes("sequencer")[0]["name"], self.new_name("sequencer"))


FAULTS = [
    Cluster.kill,
    Cluster.terminate,
    Cluster.kill_all,
    Cluster.wipe,
    Cluster.kill_all_and_wipe,
    Cluster.pause,
    Cluster.pause_quorum,
    Cluster.add_drain_remove,
    Cluster.replace_sequencer,
]
