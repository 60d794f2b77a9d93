"""A function platform at its worst, and a cluster whose nodes keep failing."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import threading
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

FUNCTIONS = Path(__file__).with_name("functions.py")


class Platform:
    """Runs each workflow's function until one of its processes has finished."""

    def __init__(self, inputs: dict[str, Any], environment: dict[str, str]) -> None:
        self.results: defaultdict[str, list[str]] = defaultdict(list)
        self.started = self.killed = self.twins = 0
        self._inputs = inputs
        self._environment = os.environ | environment
        self._running: dict[subprocess.Popen[str], str] = {}

    def busy(self) -> bool:
        for process, workflow_id in list(self._running.items()):
            if process.poll() is not None:
                del self._running[process]
                output = process.communicate()[0]
                if process.returncode == 0:
                    self.results[workflow_id].append(output.strip())
        for workflow_id in self._inputs.keys() - self.results.keys() - set(self._running.values()):
            self._start(workflow_id)
        return bool(self._running)

    def misbehave(self) -> None:
        if not self._running:
            return
        process, workflow_id = random.choice(list(self._running.items()))
        if random.random() < 0.6:
            process.kill()
            self.killed += 1
        else:
            self._start(workflow_id)
            self.twins += 1

    def close(self) -> None:
        for process in self._running:
            process.kill()
            process.communicate()

    def _start(self, workflow_id: str) -> None:
        command = [sys.executable, str(FUNCTIONS), workflow_id, json.dumps(self._inputs[workflow_id])]
        process = subprocess.Popen(command, env=self._environment, stdout=subprocess.PIPE, text=True)
        self._running[process] = workflow_id
        self.started += 1


class Cluster:
    def __init__(self, binary: str, folder: str) -> None:
        self.failures = 0
        self._command = [binary, "--dir", folder]

    def run(self, command: str, *flags: str) -> str:
        arguments = [self._command[0], command, *self._command[1:], *flags]
        return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout

    def nodes(self, role: str) -> list[dict[str, Any]]:
        return [node for node in json.loads(self.run("status", "--json"))["nodes"] if node["role"] == role]

    def fail_nodes(self, calm: threading.Event, say: Callable[[str], None]) -> None:
        """Kills a node of each role in turn, and starts it again a second later."""
        roles = ["engine", "storage", "sequencer"]
        while not calm.wait(0.8):
            nodes = self.nodes(roles[self.failures % len(roles)])
            # The leader, or the engine that the functions try first, is the one that hurts.
            leaders = [node for node in nodes if node["leader"]] or nodes
            node = random.choice(nodes) if nodes[0]["role"] == "storage" else leaders[0]
            with contextlib.suppress(ProcessLookupError):
                os.kill(node["pid"], signal.SIGKILL)
            self.failures += 1
            say(f"kill -9 {node['name']}{', the leader' if node['leader'] else ''}")
            calm.wait(1)
            self.run("up")
