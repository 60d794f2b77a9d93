#!/usr/bin/python3 -B
"""Holds millions of small tags on one storage loop, and times all that might walk them.

Ten million take about 20 GB of disk, and three times that with --refill.
"""

import argparse
import json
import shutil
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "machine"))
from cluster import Cluster, fresh_cluster

BUILT = Path(__file__).resolve().parents[2] / "build/bin/metalog"
UP = (
    "--storage-loops 1 --shards 2 --sequencers 1 --engines 1 "
    "--set storage.recent=32MiB --set storage.live=8MiB --set storage.cache=8MiB"
)
GARBAGE_BYTES = 16_000
MB = 1e6
SPENT = {
    "process_cpu_seconds_total": ("CPU s", 1),
    "loop_slow_turns_total": ("slow turns", 1),
    "log_disk_read_bytes_total": ("log read", MB),
    "storage_held_spilled_bytes_total": ("spilled", MB),
    "storage_held_written_bytes_total": ("copied", MB),
}
TAKEN = {
    "process_resident_memory_bytes": "memory",
    "log_stored_bytes": "log",
    "storage_held_file_bytes": "held",
    "index_disk_bytes": "index",
}
PARTS = ("lists", "census", "pass", "erasure", "backup")


def wait_until(condition: Callable[[], object]) -> None:
    while not condition():
        time.sleep(0.2)


@dataclass
class Trial:
    cluster: Cluster
    node: str  # Whose figures are shown.

    def metric(self, name: str) -> float:
        return self.cluster.metrics_of(self.node).get(name, 0)

    @contextmanager
    def row(self, title: str, restarts: bool = False) -> Iterator[None]:
        before = {} if restarts else self.cluster.metrics_of(self.node)
        began = time.monotonic()
        yield
        seconds = time.monotonic() - began
        after = self.cluster.metrics_of(self.node)
        spent = ((after.get(name, 0) - before.get(name, 0)) / unit for name, (_, unit) in SPENT.items())
        figures = (seconds, *spent, *(after.get(name, 0) / MB for name in TAKEN))
        print(f"{title:16}", *(f"{figure:7.{1 if figure < 100 else 0}f}" for figure in figures), flush=True)

    def trim_all(self) -> None:
        self.cluster.run(f"trim --before {int(self.cluster.run(f'append probe x --id {time.time_ns()}'))}")

    def restart(self) -> None:
        self.cluster.kill(self.node)
        with self.row("restart", restarts=True):
            self.cluster.run("up --timeout 600")
            self.cluster.run(f"append probe x --id {time.time_ns()}")

    def lists(self) -> None:
        with self.row("list"):
            self.cluster.run("held")
        for title in ("rare prefix", "the same again"):
            with self.row(title):
                self.cluster.run("held rare/")

    def census(self) -> None:
        """Each change of a quota starts one, once the last has had its pause."""

        def counted() -> bool:
            return any(
                quota["usage"]["held_bytes"] for quota in json.loads(self.cluster.run("quota list --json"))
            )

        with self.row("census"):
            self.cluster.run("quota set tenant --stored 1024GiB --prefix bench/")
            wait_until(counted)
        self.cluster.run("quota remove tenant")

    def free_garbage(self, title: str, size_bytes: float) -> None:
        records = int(size_bytes) // GARBAGE_BYTES
        self.cluster.bench(f"--record-bytes {GARBAGE_BYTES} fill --name {time.time_ns()} --records {records}")
        stored = self.metric("log_stored_bytes")
        with self.row(title):
            self.trim_all()
            wait_until(lambda: self.metric("log_stored_bytes") < stored / 4)

    def erase(self) -> None:
        for title, tag in (("erase, unheld", "probe"), ("erase, held", "person")):
            with self.row(title):
                self.cluster.run(f"erase {tag} --wait --timeout 3600")

    def back_up(self) -> None:
        with self.row("backup"):
            self.cluster.run(f"backup {self.cluster.folder}/backup")
        shutil.rmtree(self.cluster.folder / "backup")

    def refill(self) -> None:
        self.cluster.kill(self.node)
        shutil.rmtree(self.cluster.data_of(self.node))
        with self.row("refill", restarts=True):
            self.cluster.run("up --timeout 3600")
            wait_until(lambda: not json.loads(self.cluster.run("status --json", check=False))["problems"])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--servers", type=Path, default=BUILT, help="the program to measure")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    parser.add_argument("--steps", type=int, default=12_000_000, help="five in six of them begin a tag")
    parser.add_argument("--only", nargs="*", choices=PARTS, default=PARTS, help="what to time")
    parser.add_argument("--refill", action="store_true", help="have three replicas, and wipe one at the end")
    parser.add_argument("--up", default="", help="further flags of `metalog up`")
    given = parser.parse_args()
    shape = "--storage 3 --f 1" if given.refill else "--storage 1 --f 0"
    with fresh_cluster(given.servers.resolve(), given.data.resolve(), f"{UP} {shape} {given.up}") as cluster:
        trial = Trial(cluster, "storage0")
        print(
            "Sizes are in MB:", ", ".join(("seconds", *(name for name, _ in SPENT.values()), *TAKEN.values()))
        )
        cluster.run("append person address --hold")
        with trial.row("fill"):
            shipments = f"--shipments {cluster.folder}/shipments --live {5 * given.steps // 2}"
            cluster.bench(f"{shipments} --record-bytes 32 --functions 4000 age --steps {given.steps}")
        time.sleep(5)
        trial.restart()
        trial.trim_all()
        if "lists" in given.only:
            trial.lists()
        if "pass" in given.only:
            held_bytes = trial.metric("log_stored_bytes")
            trial.free_garbage("pass", 1.3 * held_bytes)
            trial.restart()
            trial.free_garbage("pass, unchanged", 1.3 * held_bytes)
            if "lists" in given.only:
                trial.lists()
        for part, run in (("census", trial.census), ("erasure", trial.erase), ("backup", trial.back_up)):
            if part in given.only:
                run()
        if given.refill:
            trial.refill()


if __name__ == "__main__":
    main()
