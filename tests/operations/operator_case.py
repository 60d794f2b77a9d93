"""A test case with a local cluster under a recorded load, and what an operator would do to it."""

import json
import os
import signal
import subprocess
import unittest
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from local_cluster import METALOG, LocalCluster
from watching import PATIENCE_S, eventually, fetch


def metric(node: dict[str, Any], name: str) -> float | None:
    """Of its first loop. Some metrics are there only while a sequencer leads."""
    lines = fetch(node["http"] + "/metrics")[1].splitlines()
    return next((float(line.split()[-1]) for line in lines if line.startswith(f"metalog_{name}{{")), None)


class OperatorCase(unittest.TestCase):
    def start_cluster(self, *flags: str) -> None:
        small = [
            "--set",
            "storage.segment=1MiB",
            "--set",
            "storage.recent=8MiB",
            "--set",
            "sequencer.file=1MiB",
        ]
        self.cluster = LocalCluster("--shards", "4", *small, *flags)
        self.addCleanup(self.cluster.close)

    def attempt(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [METALOG, *arguments, "--dir", str(self.cluster.dir)]
        return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)

    def do(self, *arguments: str) -> str:
        result = self.attempt(*arguments)
        self.assertEqual(result.returncode, 0, result)
        return result.stdout

    def refusal(self, *arguments: str) -> str:
        result = self.attempt(*arguments)
        self.assertGreater(result.returncode, 0, result)
        return result.stderr

    def status(self) -> dict[str, Any]:
        return json.loads(self.do("status", "--json"))

    def await_status(self, what: str, condition: Callable[[dict[str, Any]], object]) -> dict[str, Any]:
        """Returns the first answer of a leader that meets the condition, with its nodes by name."""
        latest: dict[str, Any] = {}

        def met() -> object:
            latest.update(self.status())
            latest["nodes"] = {node["name"]: node for node in latest["nodes"]}
            return latest["term"] is not None and condition(latest)

        eventually(what, met)
        return latest

    def healthy_nodes(self) -> dict[str, dict[str, Any]]:
        return self.await_status("all is well", lambda status: not status["problems"])["nodes"]

    def leader(self) -> dict[str, Any]:
        return next(node for node in self.healthy_nodes().values() if node["leader"])

    def await_appends(self) -> None:
        tail = int(self.do("tail"))
        eventually("the load has gone on", lambda: int(self.do("tail")) > tail + 50)

    def stop(self, node: dict[str, Any], how: signal.Signals = signal.SIGTERM) -> None:
        os.kill(node["pid"], how)
        eventually(
            "it has ended", lambda: node["pid"] not in [other["pid"] for other in self.cluster.nodes()]
        )

    def start_node(self, node: dict[str, Any]) -> None:
        """Unlike `up`, it starts no other."""
        command = [
            METALOG,
            "node",
            "--config",
            str(self.cluster.dir / "cluster.toml"),
            "--name",
            node["name"],
        ]
        process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        self.addCleanup(process.wait)
        self.addCleanup(process.terminate)

    def await_health(self, node: dict[str, Any], code: int, reason: str = "") -> None:
        def says_so() -> bool:
            status, body = fetch(node["http"] + "/healthz")
            return status == code and reason in body

        eventually(f"{node['name']} answers {code} {reason}", says_so)

    @contextmanager
    def load(self) -> Iterator[None]:
        """Afterwards all that clients saw is checked against the promises, and the log is read back."""
        history = self.cluster.dir / "history"
        flags = ["--dir", str(self.cluster.dir), "--seconds", "1e6", "--rate", "300", "--seed", "1"]
        with subprocess.Popen([METALOG, "record", history, *flags], stdout=subprocess.DEVNULL) as recorder:
            try:
                self.await_appends()
                yield
                self.await_appends()
                recorder.terminate()
                self.assertEqual(recorder.wait(PATIENCE_S), 0)
            finally:
                recorder.kill()
        checked = subprocess.run([METALOG, "check", history], capture_output=True, text=True, check=False)
        self.assertEqual(checked.returncode, 0, checked)
