"""A fresh local cluster to measure."""

import json
import os
import select
import shlex
import signal
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/support"))
import watching

ROOT = Path(__file__).resolve().parents[2]
ROLES = ("sequencer", "storage", "engine")


def cpu_seconds(url: str) -> float:
    return watching.metrics([url])["process_cpu_seconds_total"]


@dataclass
class Cluster:
    metalog: Path
    folder: Path

    def run(self, command: str, check: bool = True) -> str:
        arguments = [str(self.metalog), *shlex.split(command), "--dir", str(self.folder)]
        return subprocess.run(arguments, check=check, stdout=subprocess.PIPE, text=True).stdout

    def bench(self, flags: str, check: bool = True) -> dict[str, Any]:
        result: dict[str, Any] = json.loads(self.run(f"bench {flags} --json", check))
        return result

    def _nodes(self) -> list[dict[str, str]]:
        return list(tomllib.loads((self.folder / "cluster.toml").read_text())["node"])

    def urls(self, role: str) -> list[str]:
        return [f"http://{node['http']}" for node in self._nodes() if node["role"] == role]

    def data_of(self, name: str) -> Path:
        return next(self.folder / node["dir"] for node in self._nodes() if node["name"] == name)

    def metrics(self, role: str) -> dict[str, float]:
        return watching.metrics(self.urls(role))

    def metrics_of(self, name: str) -> dict[str, float]:
        return watching.metrics([f"http://{node['http']}" for node in self._nodes() if node["name"] == name])

    def kill(self, *names: str) -> None:
        """Returns once the nodes have died."""
        nodes = json.loads(self.run("status --json"))["nodes"]
        processes = [os.pidfd_open(node["pid"]) for node in nodes if node["name"] in names]
        for process in processes:
            signal.pidfd_send_signal(process, signal.SIGKILL)
        for process in processes:
            select.select([process], [], [])
            os.close(process)


@contextmanager
def fresh_cluster(metalog: Path, data: Path, up: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(dir=data) as folder:
        cluster = Cluster(metalog, Path(folder))
        try:
            cluster.run(f"up {up}")
            yield cluster
        finally:
            cluster.run("down")
