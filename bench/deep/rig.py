"""A local cluster whose caches are scaled down, and the benchmark's runs on it."""

import itertools
import json
import shlex
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "machine"))
from cluster import Cluster, fresh_cluster

Report = dict[str, Any]

MIB = 1 << 20
# For each storage node, whose loops share it. That is a tenth of the defaults for one loop.
CACHES_MIB = {"recent": 16, "live": 8, "cache": 16, "index_cache": 4}
LEAST_RECENT_MIB = 8
INDEX_POSTINGS = 65_536
# The index keeps up to about three times `index_postings` in memory, and as many last numbers as its cache has.
POSTING_BYTES = 3 * 48
# What the log takes for one of the benchmark's records, beside its data.
RECORD_OVERHEAD_BYTES = 66


class WrongAnswer(Exception):
    pass


def storage_loops(servers: Path, data: Path, shape: str) -> int:
    """How many loops these flags give each storage node."""
    with fresh_cluster(servers, data, shape) as cluster:
        return max(node["loops"] for node in status_of(cluster)["nodes"] if node["role"] == "storage")


def status_of(cluster: Cluster) -> Report:
    status: Report = json.loads(cluster.run("status --json"))
    return status


class Caches:
    def __init__(self, loops: int) -> None:
        self.settings = {name: mib * MIB // loops for name, mib in CACHES_MIB.items()}
        self.settings["recent"] = max(self.settings["recent"], LEAST_RECENT_MIB * MIB)
        self.settings["index_cache"] = max(self.settings["index_cache"], MIB)
        postings = INDEX_POSTINGS // loops
        sizes = " ".join(f"--set storage.{name}={size // 1024}KiB" for name, size in self.settings.items())
        self.flags = f"{sizes} --set storage.index_postings={postings}"
        self.record_bytes = loops * (sum(self.settings.values()) - self.settings["index_cache"])
        self.all_bytes = self.record_bytes + loops * (2 * self.settings["index_cache"] + postings * POSTING_BYTES)


class Rig:
    def __init__(self, cluster: Cluster, generator: Path, flags: str, seed: int) -> None:
        self.cluster = cluster
        self.command = [str(generator), "bench", "--dir", str(cluster.folder), "--json", *shlex.split(flags)]
        self.command += ["--shipments", str(cluster.folder / "shipments")]
        self.seeds = itertools.count(seed * 1000)

    def status(self) -> Report:
        return status_of(self.cluster)

    def storage_names(self) -> list[str]:
        return [node["name"] for node in self.status()["nodes"] if node["role"] == "storage"]

    def bench(self, flags: str) -> Report:
        """Failed calls are a result, but a wrong answer ends everything."""
        command = [*self.command, "--seed", str(next(self.seeds)), *flags.split()]
        began = time.monotonic()
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if not done.stdout:
            raise RuntimeError(f"{shlex.join(command)}: {done.stderr.strip()}")
        report: Report = json.loads(done.stdout)
        if report["wrong_answers"] > 0:
            raise WrongAnswer("\n".join(report["wrong_examples"]))
        del report["windows"], report["timeline"]
        return report | {"wall_seconds": time.monotonic() - began}

    def background_bytes(self) -> float:
        """Grows while storage copies held records or merges its index."""
        metrics = self.cluster.metrics("storage")
        return metrics["storage_held_written_bytes_total"] + metrics["index_merged_bytes_total"]
