#!/usr/bin/env python3
"""Upgrades a cluster from --binary to --next under faults, goes back, upgrades again and finalizes."""

import argparse
import contextlib
import itertools
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import backups
import random_faults
import workflow_faults
from cluster import PATIENCE_S, Cluster, Failed, Node, log, open_cluster

ROLES = ("sequencer", "storage", "engine", "relay")
HALTED = 3


class Upgrade(random_faults.Rounds):
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        super().__init__(cluster, arguments)
        self._old: Path = arguments.binary
        self._new: Path = arguments.next
        self._keeps_version: bool = arguments.same_version
        # Only their histories have every record, which the check of a restore needs.
        self._has_only_recorders = not arguments.workflows
        cluster.run_commands_with(self._new)

    def run(self, meanwhile: Callable[[], None]) -> None:
        cluster = self._cluster
        for binary in self._new, self._old, self._new:
            self._roll(binary, meanwhile)
        if not self._keeps_version:
            self._await("an upgrade that is ready", lambda: (cluster.status()["upgrade"] or {}).get("ready"))
        elif pending := cluster.status()["upgrade"]:
            raise Failed(f"the newer program has a new cluster version: {pending}")
        if self._has_only_recorders:
            self._restore_with_the_old_release()
        if not self._keeps_version:
            self._finalize(meanwhile)
        for node in cluster.nodes:
            node.kill()
            node.start()
        cluster.wait_until_healthy()

    def _finalize(self, meanwhile: Callable[[], None]) -> None:
        cluster = self._cluster
        version = cluster.leaders_status()["cluster_version"]
        labels = {path: path.read_bytes() for node in cluster.nodes for path in node.data.glob("*/owner")}
        self._await("the end of the upgrade", lambda: cluster.client.run("upgrade", "finalize"))
        self._await("a new version", lambda: cluster.leaders_status()["cluster_version"] > version)
        self._await("new labels", lambda: all(path.read_bytes() != old for path, old in labels.items()))
        self.run_one(meanwhile)
        for node in self._hosts()[0]:
            self._require_refusal(node)

    def _hosts(self) -> list[list[Node]]:
        rows = itertools.zip_longest(*map(self._cluster.of_role, ROLES))
        return [[node for node in row if node] for row in rows]

    def _await(self, what: str, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            self._cluster.require_no_crash()
            with contextlib.suppress(RuntimeError):
                if condition():
                    return
            time.sleep(0.1)
        raise Failed(f"waited in vain for {what}: {self._cluster.client.run('status')}")

    def _roll(self, binary: Path, meanwhile: Callable[[], None]) -> None:
        log(f"installs {binary.name}")
        hosts = self._hosts()
        hurt_after = self._random.choice(hosts[:-1])
        for host in hosts:
            for node in host:
                self._random.choice([node.kill, node.terminate])()
                node.binary = binary
                node.start()
            self._cluster.wait_until_healthy()
            meanwhile()
            if host is hurt_after:
                self.run_one(meanwhile)

    def _restore_with_the_old_release(self) -> None:
        cluster, start_ns = self._cluster, time.time_ns()
        folder = cluster.client.folder / "midway"
        command = ["backup", str(folder), "--timeout", str(PATIENCE_S), "--pause-erasures", "60"]
        if cluster.start_as_operator(command, folder.with_suffix(".log")).wait() != 0:
            raise Failed(f"the backup failed: {folder.with_suffix('.log').read_text()}")
        cluster.run_commands_with(self._old)
        backups.read_restored(cluster, backups.Backup(folder, start_ns, time.time_ns()), [])
        cluster.run_commands_with(self._new)

    def _require_refusal(self, node: Node) -> None:
        def files() -> dict[Path, tuple[int, int]]:
            return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in node.data.glob("*/*")}

        node.kill()
        before = files()
        node.binary = self._old
        ended = subprocess.run(node.command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
        if ended.returncode != HALTED or "is too old" not in ended.stderr or files() != before:
            raise Failed(
                f"the old {node.name} ended with {ended.returncode}, or changed its files: {ended.stderr}"
            )
        node.binary = self._new


def main() -> int:
    parser = random_faults.parser_for(__doc__)
    parser.add_argument(
        "--next", type=lambda path: Path(path).resolve(), required=True, help="the newer program"
    )
    parser.add_argument("--workflows", action="store_true", help="run workflows in place of backups")
    parser.add_argument(
        "--same-version", action="store_true", help="it has the same cluster version, so nothing is finalized"
    )
    parser.set_defaults(restores=1, only=["kill", "power_loss"])
    arguments = parser.parse_args()
    load = workflow_faults.run_faults if arguments.workflows else random_faults.run_faults
    return open_cluster(arguments, lambda cluster: load(cluster, arguments, Upgrade))


if __name__ == "__main__":
    sys.exit(main())
