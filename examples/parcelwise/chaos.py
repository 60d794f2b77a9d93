"""A function platform at its worst, and a cluster whose nodes keep failing."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

SERVER = Path(__file__).with_name("server.py")
PROCESSES = 6
CALL_TIMEOUT_SECONDS = 3


class Platform:
    """Keeps a few processes serving one URL. It knows nothing of workflows, and retries nothing."""

    def __init__(self) -> None:
        self.killed = self.frozen = 0
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=socket.SOMAXCONN)
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}/"
        self._thaw_at: dict[subprocess.Popen[bytes], float] = {}  # For each process.

    def tend(self, environment: dict[str, str]) -> None:
        while len(self._thaw_at) < PROCESSES:
            command = [sys.executable, str(SERVER)]
            self._thaw_at[
                subprocess.Popen(command, stdin=self._listener.fileno(), env=os.environ | environment)
            ] = 0
        for process, thaw_at in self._thaw_at.items():
            if thaw_at < time.monotonic():
                process.send_signal(signal.SIGCONT)

    def misbehave(self) -> None:
        process = random.choice(list(self._thaw_at))
        if random.random() < 0.8:
            self._kill(process)
            self.killed += 1
        else:
            # The cluster gives up on its calls and makes them again. It then wakes up as their twin.
            process.send_signal(signal.SIGSTOP)
            self._thaw_at[process] = time.monotonic() + CALL_TIMEOUT_SECONDS + 0.5
            self.frozen += 1

    def close(self) -> None:
        for process in list(self._thaw_at):
            self._kill(process)
        self._listener.close()

    def _kill(self, process: "subprocess.Popen[bytes]") -> None:
        process.kill()
        process.wait()
        del self._thaw_at[process]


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
