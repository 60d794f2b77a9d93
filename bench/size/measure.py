#!/usr/bin/env python3
"""Measures a local cluster against its size, its ways of reading, and overload.

Each job makes a default local cluster, writes records of 256 bytes, and checks every answer.
`growth --millions 1 10 50` needs 60 GiB free in $TMPDIR.
"""

import argparse
import mmap
import os
import random
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import rude_clients
from rig import MIB, Report, Rig, disk_bytes, files_in, memory_bytes, metrics, report_of, show

PAYLOAD_BYTES = 256
PER_TAG = 20
STORED_BYTES_EACH = 3 * 340
SMALL_MEMORY: dict[str, object] = {
    "storage.recent": "64MiB",
    "storage.cache": "32MiB",
    "storage.index_postings": 262144,
    "storage.index_cache": "16MiB",
    "engine.memory": "64MiB",
}


def spread(values: list[float]) -> str:
    return f"{statistics.median(values):.3g}({min(values):.3g}-{max(values):.3g})"


def p50_p99(latency: Report) -> str:
    return f"{latency['p50']:.3g}/{latency['p99']:.3g}"


def most_mib(rig: Rig, role: str, measure: Callable[[Report], int] = memory_bytes) -> int:
    return max(measure(node) for node in rig.nodes(role)) // MIB


def total(rig: Rig, role: str, metric: str) -> int:
    return sum(metrics(node)[metric] for node in rig.nodes(role))


def disk_reads(rig: Rig) -> int:
    return total(rig, "storage", "log_disk_reads_total") + total(rig, "storage", "index_reads_total")


def power_cycle(rig: Rig) -> float:
    rig.crash()
    return rig.restart_seconds()


def growth(options: argparse.Namespace) -> None:
    """Memory, disk, restart and cold reads as one log grows, with little memory."""
    with Rig(settings=SMALL_MEMORY) as rig:
        parts: list[dict[str, object]] = []
        held = 0
        for records in (round(millions * 1e6) for millions in options.millions):
            rig.need_room((records - held) * STORED_BYTES_EACH)
            parts.append({"name": f"part{len(parts)}", "records": records - held, "per_tag": PER_TAG})
            held = records
            filled = rig.bench("fill", functions=8000, **parts[-1])
            memory = {f"{role}_mib": most_mib(rig, role) for role in ("storage", "engine", "sequencer")}
            disk = most_mib(rig, "storage", disk_bytes)
            title = f"{records / 1e6:g}M"
            show(
                title,
                appends_per_s=round(filled["steps_per_s"]),
                **memory,
                disk_mib=disk,
                of_payload=disk * MIB / (records * PAYLOAD_BYTES),
            )
            rig.crash("storage", 1)
            one = rig.restart_seconds()
            rig.crash("engine", 1)
            show(
                title,
                storage_restart_s=one,
                engine_start_s=rig.restart_seconds(),
                all_restart_s=power_cycle(rig),
            )
            alone = rig.bench("replay", functions=1, replays=300, **parts[-1])
            many = rig.bench("replay", functions=2000, replays=20_000, seed=2, **parts[-1])
            show(
                title,
                cold_replay_ms=p50_p99(alone["step_ms"]),
                cold_replays_per_s=round(many["steps_per_s"]),
                storage_mib=most_mib(rig, "storage"),
                filters_mib=total(rig, "storage", "index_filter_bytes") / 3 / MIB,
            )


def resume(_: argparse.Namespace) -> None:
    """Every one of 40,000 live shipments replays at once, after all nodes were killed."""
    with Rig() as rig:
        rig.bench("fill", name="finished", records=1_200_000, per_tag=PER_TAG, functions=8000)
        live: dict[str, object] = {"records": 40_000 * PER_TAG, "per_tag": PER_TAG}
        rig.bench("fill", functions=8000, **live)
        warm = rig.bench("replay", functions=40_000, **live)["seconds"]
        restarts, colds = [], []
        for _repeat in range(3):
            restarts.append(power_cycle(rig))
            colds.append(rig.bench("replay", functions=40_000, **live)["seconds"])
        show(
            "resume",
            warm_s=warm,
            restart_s=spread(restarts),
            cold_s=spread(colds),
            disk_reads=total(rig, "storage", "log_disk_reads_total"),
            hedges=total(rig, "engine", "engine_hedges_total"),
        )


def replay_ms(rig: Rig, data: dict[str, object], seed: int) -> float:
    milliseconds: float = rig.bench("replay", functions=1, replays=1, seed=seed, **data)["step_ms"]["max"]
    return milliseconds


def reads(_: argparse.Namespace) -> None:
    """A tag of 100,000 records, lying together or among others, and a scan of the whole log."""
    shapes: dict[int, dict[str, object]] = {
        tags: {"name": f"one-in-{tags}", "records": tags * 100_000, "per_tag": 100_000} for tags in (1, 5, 20)
    }
    with Rig() as rig:
        for tags in (1, 5):
            rig.bench("fill", functions=8000, **shapes[tags])
            show(
                f"warm replay, 1 record in {tags}",
                ms=spread([replay_ms(rig, shapes[tags], 1) for _repeat in range(5)]),
            )
        show("warm scan", million_per_s=scan_rates(rig))
        rig.bench("fill", functions=8000, **shapes[20])
        # A boot loads the newest part of the log into memory, so something else must be newest.
        rig.bench("fill", functions=8000, records=900_000)
        cold: dict[int, list[float]] = {tags: [] for tags in shapes}
        for seed in range(3):
            power_cycle(rig)
            for tags, data in shapes.items():
                cold[tags].append(replay_ms(rig, data, seed))
        show("cold replay, ms", **{f"one_in_{tags}": spread(times) for tags, times in cold.items()})
        show("scan, 3/4 from disk", million_per_s=scan_rates(rig))


def scan_rates(rig: Rig) -> str:
    return spread([rig.bench("scan")["records_read_per_s"] / 1e6 for _repeat in range(3)])


def random_reads(paths: list[Path], seed: int, seconds: float) -> int:
    files = [(os.open(path, os.O_RDONLY | os.O_DIRECT), path.stat().st_size // 4096) for path in paths]
    block, draw, count = mmap.mmap(-1, 4096), random.Random(seed), 0
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        file, blocks = draw.choice(files)
        os.preadv(file, [block], 4096 * draw.randrange(blocks))
        count += 1
    return count


def random_reads_per_s(rig: Rig) -> int:
    """What the disk allows: reads of 4 KiB from the logs' own files, 32 at a time."""
    paths = [path for node in rig.nodes("storage") for path in files_in(node)]
    paths = [path for path in paths if path.name.startswith("segment-") and path.stat().st_size > 16 * MIB]
    with ProcessPoolExecutor(32) as pool:
        return sum(pool.map(random_reads, [paths] * 32, range(32), [1] * 32))


def flood(_: argparse.Namespace) -> None:
    """What 10,000 steps/s, and one tag of 50,000 records, see while many old shipments replay from disk."""
    old: dict[str, object] = {"records": 2_000_000, "per_tag": PER_TAG}
    long: dict[str, object] = {"name": "long", "records": 1_000_000, "per_tag": 50_000}
    with Rig(settings=SMALL_MEMORY) as rig:
        rig.bench("fill", functions=8000, **long)
        rig.bench("fill", functions=8000, **old)
        calm = rig.bench(rate=10_000, seconds=2, warmup=0.5)
        show(
            "calm",
            disk_reads_per_s=random_reads_per_s(rig),
            long_ms=replay_ms(rig, long, 1),
            warm_read_ms=p50_p99(calm["read_ms"]),
            warm_append_ms=p50_p99(calm["append_ms"]),
        )
        for functions in (100, 10_000):
            before = disk_reads(rig)
            bench = rig.start_bench(rate=10_000, seconds=2, warmup=0.5)
            replays = rig.start_bench("replay", functions=functions, replays=15_000, seed=functions, **old)
            time.sleep(0.5)
            long_ms = replay_ms(rig, long, functions)
            cold, warm = report_of(replays), report_of(bench)
            show(
                f"{functions} cold replays at once",
                per_s=round(cold["steps_per_s"]),
                ms=p50_p99(cold["step_ms"]),
                disk_reads_per_s=round((disk_reads(rig) - before) / cold["seconds"]),
                long_ms=long_ms,
                warm_read_ms=p50_p99(warm["read_ms"]),
                warm_append_ms=p50_p99(warm["append_ms"]),
            )


def catch_up(_: argparse.Namespace) -> None:
    """What 200,000 steps/s see of a storage node that comes back after 4 s."""
    with Rig("--engines=4", "--storage-loops=2", "--shards=6") as rig:
        bench = rig.start_bench(rate=200_000, seconds=9, window=1, threads=4)
        time.sleep(2)
        rig.crash("storage", 1)
        time.sleep(4)
        restart = rig.restart_seconds()
        windows = report_of(bench)["windows"]
        each_s = {
            f"{kind}_p99_ms": ",".join(f"{window[f'{kind}_ms']['p99']:.1f}" for window in windows)
            for kind in ("append", "read")
        }
        show("catching up", restart_s=restart, **each_s)


def tags(_: argparse.Namespace) -> None:
    """Appends whose tags span shards, and one extra tag on every record."""
    with Rig() as rig:
        for load in ({"functions": 1}, {"rate": 50_000}):
            report = rig.bench(seconds=4, several_tags=0.2 if "functions" in load else 0.02, **load)
            plain, spanning = report["append_ms"], report["spanning_append_ms"]
            show(
                f"several tags, {load}",
                plain_ms=p50_p99(plain),
                spanning_ms=p50_p99(spanning),
                ratio_p50=spanning["p50"] / plain["p50"],
                ratio_p99=spanning["p99"] / plain["p99"],
            )
        plain = rig.bench("fill", name="plain", records=500_000, functions=8000)
        common = rig.bench("fill", "--common-tag", records=500_000, functions=8000)
        show(
            "one tag on every record",
            appends_per_s=round(common["steps_per_s"]),
            without=round(plain["steps_per_s"]),
        )


def huge_tag(options: argparse.Namespace) -> None:
    """One tag with millions of records, across a kill of all nodes."""
    records = round(options.millions[-1] * 1e6)
    data: dict[str, object] = {"records": records, "per_tag": records}
    with Rig() as rig:
        rig.need_room(records * STORED_BYTES_EACH)
        filled = rig.bench("fill", functions=8000, **data)
        restart = power_cycle(rig)
        replayed = replay_ms(rig, data, 1)
        tail = rig.status()["tail"]
        again = rig.bench("fill", functions=8000, records=100_000, per_tag=100_000)
        show(
            f"{records} records on a tag",
            appends_per_s=round(filled["steps_per_s"]),
            restart_s=restart,
            replay_s=replayed / 1000,
            old_ids_per_s=round(again["steps_per_s"]),
            appended_twice=rig.status()["tail"] - tail,
        )


def overload(_: argparse.Namespace) -> None:
    """Half the peak, then twice the peak for 5 s, then half again."""
    with Rig() as rig:
        rig.need_room(20 << 30)
        peak = rig.bench(functions=16_000, seconds=3, warmup=2)["steps_per_s"]
        # The engines take all the requests of the first number of functions. With the second they refuse.
        for functions in (80_000, 400_000):
            report = rig.bench(
                rate=round(peak / 2),
                burst_rate=round(2 * peak),
                burst_at=1,
                burst_seconds=5,
                timeout=60,
                seconds=12,
                window=1,
                threads=6,
                max_functions=functions,
            )
            show(
                f"overload, {functions} functions",
                peak=round(peak),
                goodput=statistics.mean(report["timeline"]["steps_per_s"][10:60]) / peak,
                retries=report["retries"],
                engine_mib=most_mib(rig, "engine"),
                step_p99_ms_each_s=",".join(
                    f"{window['step_ms']['p99']:.0f}" for window in report["windows"]
                ),
            )


def rude(_: argparse.Namespace) -> None:
    """What 20,000 steps/s see of a bad client on one of their two engines."""
    with Rig() as rig, ThreadPoolExecutor() as pool:
        rig.bench("fill", records=200_000, functions=4000)
        address = rig.nodes("engine")[0]["address"]
        for name in ("none", *rude_clients.KINDS):
            bench = rig.start_bench(rate=20_000, seconds=2, warmup=0.5)
            if name in rude_clients.KINDS:
                reads_answers, requests = rude_clients.KINDS[name]
                pool.submit(rude_clients.pester, address, requests, reads_answers, 2.5).result()
            report = report_of(bench)
            show(
                f"rude client, {name}",
                append_ms=p50_p99(report["append_ms"]),
                read_ms=p50_p99(report["read_ms"]),
                retries=report["retries"],
                engine_mib=most_mib(rig, "engine"),
            )


def waiters(_: argparse.Namespace) -> None:
    """From an append to the waking of its reader, with 20,000 of them waiting."""
    with Rig() as rig:
        report = rig.bench("waiters", functions=20_000, rate=5000, seconds=3)
        show("waiters", wake_ms=p50_p99(report["read_ms"]), append_ms=p50_p99(report["append_ms"]))


def leaving(_: argparse.Namespace) -> None:
    """What 20,000 steps/s see of 19,000 connections with blocking reads that come, and close together."""
    with Rig("--engines=1") as rig:
        bench = rig.start_bench(rate=20_000, seconds=6, window=1)
        time.sleep(2)
        rude_clients.wait_and_leave(rig.nodes("engine")[0]["address"], 19_000)
        windows = report_of(bench)["windows"]
        show("leaving", longest_read_ms=",".join(f"{window['read_ms']['max']:.0f}" for window in windows))


def retention(_: argparse.Namespace) -> None:
    """Eight times as much is written as retention.size keeps."""
    with Rig(settings={"retention.size": "256MiB"}) as rig:
        bench = rig.start_bench("fill", records=7_000_000, functions=2000)
        most = 0
        while bench.poll() is None:
            most = max(most, most_mib(rig, "storage", disk_bytes))
            time.sleep(0.5)
        report_of(bench)
        time.sleep(15)
        status = rig.status()
        show(
            "retention.size=256MiB",
            kept_records=status["tail"] + 1 - status["trimmed_before"],
            most_disk_mib=most,
            disk_mib=most_mib(rig, "storage", disk_bytes),
            log_mib=total(rig, "storage", "log_stored_bytes") // 3 // MIB,
        )
        rig.bench("scan")


def quiet(_: argparse.Namespace) -> None:
    """What a record takes on each replica at low rates: bytes that the log holds, and bytes written."""

    def totals() -> list[float]:
        accounts = [Path(f"/proc/{node['pid']}/io").read_text().split() for node in rig.nodes("storage")]
        written = sum(int(words[words.index("write_bytes:") + 1]) for words in accounts)
        return [rig.status()["tail"], total(rig, "storage", "log_stored_bytes") / 3, written / 3]

    with Rig() as rig:
        rig.bench(rate=100, seconds=1)
        for rate in (100, 1000, 4000, 10_000, 50_000):
            before = totals()
            report = rig.bench(rate=rate, seconds=3)
            records, held, written = (now - then for now, then in zip(totals(), before, strict=True))
            show(
                f"{rate} appends a second",
                held_bytes=round(held / records),
                written_bytes=round(written / records),
                append_ms=p50_p99(report["append_ms"]),
            )


SHORT = [growth, resume, reads, tags, overload, rude]
JOBS = {job.__name__: job for job in [*SHORT, flood, catch_up, waiters, leaving, huge_tag, retention, quiet]}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:10} {job.__doc__}" for name, job in JOBS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument(
        "jobs", nargs="+", choices=["short", *JOBS], metavar="JOB", help="or `short` for the first six"
    )
    parser.add_argument(
        "--millions", type=float, nargs="+", default=[1], help="sizes for growth and huge_tag"
    )
    options = parser.parse_args()
    for name in options.jobs:
        for job in SHORT if name == "short" else [JOBS[name]]:
            job(options)


if __name__ == "__main__":
    main()
