#!/usr/bin/env python3
"""Measures both sides of the trade-offs that are on trial. Lines are as those of paths.py, and more."""

from collections.abc import Iterator

from paths import Up, main, summary

SMALL = "--set storage.recent=32MiB"


def index(up: Up, routing: str, counts: tuple[int, ...]) -> Iterator[str]:
    """Adds fetches, bytes that sequencers send and engines receive (all a step), and MiB an engine."""
    for engines in counts:
        rate = 30_000 * min(engines, 16)
        shape = f"--engines {engines} --storage-loops {rate // 150_000 + 1} {SMALL}"
        for kind in ("none", "fingerprints", "own", "everything"):
            with up(
                f"{shape} --set engine.index={kind} --set engine.hinted_records_per_read=1000"
            ) as cluster:
                result = cluster.bench(
                    f"--rate {rate} --threads {rate // 100_000 + 1} {routing} --warmup 1 --seconds 1.5"
                )
                engine = cluster.metrics("engine")
                steps = engine["engine_appends_total"]
                sent = cluster.metrics("sequencer")["socket_sent_bytes_total"]
                yield (
                    f"{engines} {kind[0]} {summary(result)} {engine['engine_fetches_total'] / steps:.2f}f "
                    f"{sent / steps:.0f}/{engine['socket_received_bytes_total'] / steps:.0f}B "
                    f"{engine['process_resident_memory_bytes'] / engines / 2**20:.0f}M"
                )


def random(up: Up) -> Iterator[str]:
    return index(up, "", (2, 4, 8, 16, 32))


def sticky(up: Up) -> Iterator[str]:
    return index(up, "--sticky", (2, 4, 8, 16))


def compare(up: Up, settings: list[str], loads: list[str]) -> Iterator[str]:
    """Adds cuts a second."""
    for setting in settings:
        with up(f"--engines 4 --engine-loops 2 --storage-loops 4 {SMALL} --set {setting}") as cluster:
            for load in loads:
                before = cluster.metrics("sequencer")["sequencer_cuts_total"]
                result = cluster.bench(f"{load} --warmup 0.5 --seconds 2")
                cuts = cluster.metrics("sequencer")["sequencer_cuts_total"] - before
                yield f"{setting.partition('=')[2]} {summary(result)} {cuts / 2.5:.0f}c"


LOADS = ["--rate 200", "--rate 100000", "--functions 8000 --threads 6"]


def cuts(up: Up) -> Iterator[str]:
    return compare(
        up, [f"sequencer.cut_period={period}" for period in ("0s", "100us", "300us", "1ms", "5ms")], LOADS
    )


def plumbing(up: Up) -> Iterator[str]:
    return compare(up, ["cluster.disk=threads", "cluster.disk=uring", "cluster.local_transport=unix"], LOADS)


if __name__ == "__main__":
    main([random, sticky, cuts, plumbing])
