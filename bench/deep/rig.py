"""A local cluster whose caches are scaled down, and the benchmark's runs on it."""

import itertools
import json
import os
import shlex
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "machine"))
from cluster import Cluster, fresh_cluster
from page_cache import Evictor
from timesheet import Counts, take_counts

Report = dict[str, Any]

MIB = 1 << 20
# For each storage loop. Together they are about a twentieth of the defaults.
RECORD_CACHES_MIB = {"recent": 8, "live": 4, "cache": 8}
INDEX_CACHE_MIB = 4
INDEX_POSTINGS = 65_536
# The index also keeps idle tags' last numbers, and about three times its newest postings.
INDEX_BYTES = 2 * INDEX_CACHE_MIB * MIB + 3 * 48 * INDEX_POSTINGS
RECORD_CACHE_BYTES = sum(RECORD_CACHES_MIB.values()) * MIB
# What the log takes for one of the main job's records.
LOGGED_BYTES = 320
# The live shipments are spread over the log when it has so many steps for each,
STEPS_FOR_A_SHIPMENT = 32
# and the retention keeps this share of those.
KEPT_SHARE = 0.8
KEPT_BYTES_FOR_A_SHIPMENT = int(STEPS_FOR_A_SHIPMENT * KEPT_SHARE * LOGGED_BYTES)


@dataclass
class Setup:
    servers: Path
    generator: Path
    data: Path
    up_flags: str
    bench_flags: str
    live_for_a_loop: int
    seed: int
    tls: bool = False
    kept_bytes_for_a_shipment: int = KEPT_BYTES_FOR_A_SHIPMENT
    cold_after: int | None = None


class WrongAnswer(Exception):
    pass


class Rig:
    def __init__(self, setup: Setup, cluster: Cluster, live: int) -> None:
        self.cluster = cluster
        self.live = live
        self.storage = storage_nodes(cluster)
        self.folders = [cluster.data_of(node["name"]) for node in self.storage]
        self.evictor = Evictor(self.folders)
        self.loops = sum(node["loops"] for node in self.storage)
        self.seeds = itertools.count(setup.seed * 1000)
        # A shipment is cold when even all the loops' caches together couldn't hold what came after its use.
        cold_after = setup.cold_after or min(self.loops * RECORD_CACHE_BYTES // LOGGED_BYTES, live)
        self.command = [str(setup.generator), "bench", "--dir", str(cluster.folder), "--json"]
        self.command += ["--shipments", str(cluster.folder / "shipments"), "--live", str(live)]
        self.command += ["--cold-after", str(cold_after), *shlex.split(setup.bench_flags)]

    def status(self) -> Report:
        return status_of(self.cluster)

    def epochs(self) -> int:
        return sum(shard["epoch"] for shard in self.status()["shards"])

    def counts(self) -> Counts:
        nodes = self.status()["nodes"]
        running = [node["name"] for node in nodes if node["role"] == "storage" and node.get("pid")]
        return take_counts(nodes, self.cluster.folder, [self.cluster.metrics_of(name) for name in running])

    def timed_bench(self, flags: str, warmup: float = 0) -> Report:
        """Also counts what the run has spent."""
        before = self.counts()
        report = self.bench(f"--warmup {warmup} {flags}")
        spent = {name: count - before[name] for name, count in self.counts().items()}
        return report | {"spent": spent, "warmup_steps": warmup * (report["steps_per_s"] or 0)}

    def bench(self, flags: str, keeps_timeline: bool = False) -> Report:
        """Failed calls are a result, but a wrong answer ends everything."""
        command = [*self.command, "--seed", str(next(self.seeds)), *flags.split()]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if not done.stdout:
            raise RuntimeError(f"{shlex.join(command)}: {done.stderr.strip()}")
        report: Report = json.loads(done.stdout)
        if report["wrong_answers"] > 0:
            raise WrongAnswer("\n".join(report["wrong_examples"]))
        del report["windows"]
        if not keeps_timeline:
            del report["timeline"]
        return report

    def depth(self) -> Report:
        """Of all the storage nodes together."""
        metrics = self.cluster.metrics("storage")
        log_bytes = metrics["log_stored_bytes"] + metrics["storage_held_file_bytes"]
        cache_bytes = self.loops * (RECORD_CACHE_BYTES + INDEX_BYTES) + self.evictor.most_bytes
        usage = subprocess.run(["du", "-scB1", *self.folders], capture_output=True, text=True, check=False)
        return {
            "log_bytes": log_bytes,
            "cache_bytes": cache_bytes,
            "times_the_caches": log_bytes / cache_bytes,
            "disk_bytes": int(usage.stdout.split()[-2]),
            "memory_bytes": metrics["process_resident_memory_bytes"],
            "passed_bytes": metrics["storage_held_written_bytes_total"],
            "trimmed_before": self.status()["trimmed_before"],
        }


def status_of(cluster: Cluster) -> Report:
    status: Report = json.loads(cluster.run("status --json"))
    return status


def storage_nodes(cluster: Cluster) -> list[Report]:
    return [node for node in status_of(cluster)["nodes"] if node["role"] == "storage"]


def add_secret(cluster: Cluster) -> None:
    """The nodes then talk to each other by TLS."""
    cluster.run("down")
    secret = cluster.folder / "secret"
    subprocess.check_output([cluster.metalog, "secret", secret])
    token = subprocess.check_output([cluster.metalog, "token", "--secret-file", secret, "--all"], text=True)
    os.environ["METALOG_TOKEN"] = token.strip()
    config = cluster.folder / "cluster.toml"
    config.write_text(config.read_text().replace("[cluster]\n", '[cluster]\nsecret_file = "secret"\n'))
    cluster.run("up")


def scaled_settings(live: int, kept_bytes_for_a_shipment: int = KEPT_BYTES_FOR_A_SHIPMENT) -> list[str]:
    settings = {f"storage.{name}": f"{mib}MiB" for name, mib in RECORD_CACHES_MIB.items()} | {
        "storage.index_cache": f"{INDEX_CACHE_MIB}MiB",
        "storage.index_postings": INDEX_POSTINGS,
        "retention.size": f"{live * kept_bytes_for_a_shipment // 1024}KiB",
        "retention.ids": "5s",
    }
    return [f"--set={name}={value}" for name, value in settings.items()]


@contextmanager
def scaled_cluster(setup: Setup) -> Iterator[Rig]:
    # The log must grow with the loops, and only a cluster can tell how many the flags give.
    with fresh_cluster(setup.servers, setup.data, setup.up_flags) as trial:
        live = setup.live_for_a_loop * max(node["loops"] for node in storage_nodes(trial))
    scaled = " ".join(scaled_settings(live, setup.kept_bytes_for_a_shipment))
    with fresh_cluster(setup.servers, setup.data, f"{scaled} {setup.up_flags}") as cluster:
        if setup.tls:
            add_secret(cluster)
        rig = Rig(setup, cluster, live)
        rig.evictor.start()
        try:
            yield rig
        finally:
            rig.evictor.stop()
