#!/usr/bin/env python3
"""Runs held shipments without trims on fresh local clusters, and prints what a step cost in each run.

A variant is a program, and after commas any settings of its own. The variants run by turns:

    held.py young --rounds 3 old/metalog build/bin/metalog build/bin/metalog,storage.recent=256MiB
"""

import argparse
import json
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cluster import ROOT, Cluster, fresh_cluster


@dataclass
class Load:
    cores: int
    flags: str
    warmup_s: float  # Without one, the load only appends.
    seconds: float
    settings: str = ""


QUARTER = "recent=64MiB live=32MiB cache=16MiB segment=16MiB index_cache=8MiB index_postings=262144"
LOADS = {
    "machine": Load(24, "--functions 36000 --threads 8", 25, 15),
    # A quarter of that.
    "mature": Load(6, "--functions 9000", 30, 12),
    # As many shipments for each loop as 5.4 million are for 24, before most of them have a long history.
    "young": Load(6, "--functions 9000 --live 675000", 18, 12),
    # Their steady state, with shipments and memory at a quarter. A tag gains about one record in memory.
    "grown": Load(6, "--functions 4500 --live 168750", 60, 12, QUARTER),
    "appends": Load(6, "--functions 4800 --live 675000", 0, 0),
}
AGEING_STEPS = 2_000_000
MEASURED_STEPS = 1_500_000
# The counts are taken within the measured time.
MARGIN_S = 0.3


def counts(cluster: Cluster, pids: list[int]) -> dict[str, float]:
    """Storage's metrics, and what the kernel has counted for its processes."""
    total = cluster.metrics("storage")
    for pid in pids:
        for line in Path(f"/proc/{pid}/io").read_text().splitlines():
            name, value = line.split(": ")
            total[name] += int(value)
    return total | {"time": time.monotonic()}


def measure(
    cluster: Cluster, load: Load, flags: str, pids: list[int]
) -> tuple[dict[str, Any], dict[str, float]]:
    """The benchmark's report, and how much each count has grown."""
    if load.warmup_s == 0:
        age = f"bench --shipments {cluster.folder / 'shipments'} {flags} --json age --steps"
        cluster.run(f"{age} {AGEING_STEPS}")
        before = counts(cluster, pids)
        report = json.loads(cluster.run(f"{age} {MEASURED_STEPS}"))
        after = counts(cluster, pids)
    else:
        with ThreadPoolExecutor() as pool:
            times = f"--warmup {load.warmup_s} --seconds {load.seconds}"
            running = pool.submit(cluster.bench, f"{flags} --hold --trim 0 {times}", False)
            time.sleep(load.warmup_s + MARGIN_S)
            before = counts(cluster, pids)
            time.sleep(load.seconds - 2 * MARGIN_S)
            after = counts(cluster, pids)
            report = running.result()
    return report, defaultdict(float, {name: after[name] - before.get(name, 0) for name in after})


def summary(report: dict[str, Any], spent: dict[str, float]) -> str:
    steps = max(spent["storage_appended_records_total"], 1)

    def each(name: str, unit: float = 1, digits: int = 2) -> str:
        return f"{spent[name] / steps / unit:.{digits}f}"

    def latency(kind: str) -> str:
        return "/".join(f"{report[f'{kind}_ms'][rank] or 0:.0f}" for rank in ("p50", "p99", "max"))

    reads = ("storage_page_reads_total", "log_disk_reads_total", "index_reads_total")
    busiest = (report.get("busiest_loop") or {}).get("busy", 0)
    return (
        f"{report['steps_per_s']:.0f} steps/s, storage {each('process_cpu_seconds_total', 1e-6, 1)} us, "
        f"wrote {each('write_bytes', 1e3)} kB (pages {each('storage_page_written_bytes_total', 1e3)}) "
        f"at {spent['write_bytes'] / spent['time'] / 1e6:.0f} MB/s, "
        f"read {each('read_bytes', 1e3, 1)} kB in {'+'.join(map(each, reads))}, "
        f"read {latency('read')} append {latency('append')} ms, busiest loop {busiest:.0%}, "
        f"{report['errors']} errors, {report['wrong_answers']} wrong"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.RawTextHelpFormatter,
        epilog="All costs are for one step. The reads are of pages, the log and the index.",
    )
    parser.add_argument("load", choices=LOADS)
    parser.add_argument("variants", nargs="*", default=[str(ROOT / "build/bin/metalog")])
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1, help="of the first round")
    parser.add_argument("--warmup", type=float, help="seconds, in place of the load's own")
    parser.add_argument("--bench", default="", help="more flags of `metalog bench`")
    parser.add_argument("--generator", type=Path, default=ROOT / "build/bin/metalog", help="makes the load")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    parser.add_argument("--out", type=Path, help="a file to add each run's report and counts to")
    options = parser.parse_intermixed_args()
    load = LOADS[options.load]
    load.warmup_s = load.warmup_s and (options.warmup or load.warmup_s)
    for seed in range(options.seed, options.seed + options.rounds):
        for variant in options.variants:
            program, *own = variant.split(",")
            pairs = [f"storage.{setting}" for setting in load.settings.split()] + own
            up = f"--cores {load.cores} " + " ".join(f"--set {pair}" for pair in pairs)
            with fresh_cluster(Path(program).resolve(), options.data, up) as cluster:
                nodes = json.loads(cluster.run("status --json"))["nodes"]
                pids = [node["pid"] for node in nodes if node["role"] == "storage"]
                generator = Cluster(options.generator, cluster.folder)
                report, spent = measure(generator, load, f"{load.flags} --seed {seed} {options.bench}", pids)
            print(f"{options.load} {variant}: {summary(report, spent)}", flush=True)
            if options.out:
                with options.out.open("a") as file:
                    print(json.dumps({"variant": variant, "report": report, "spent": spent}), file=file)


if __name__ == "__main__":
    main()
