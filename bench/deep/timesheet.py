"""Where a run's time and disk reads went, by the kernel's counts and storage's own."""

import contextlib
import os
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

Report = dict[str, Any]
Counts = dict[str, float]

TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def summed(sources: Iterable[Iterable[tuple[str, float]]]) -> Counts:
    sums: Counts = defaultdict(float)
    for source in sources:
        for name, value in source:
            sums[name] += value
    return sums


def process_counts(role: str, pid: int) -> Iterator[tuple[str, float]]:
    with contextlib.suppress(OSError):
        user, kernel = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
        yield f"{role}_user_s", int(user) / TICKS_PER_S
        yield f"{role}_kernel_s", int(kernel) / TICKS_PER_S
        for thread in Path(f"/proc/{pid}/task").iterdir():
            if "/" in (thread / "comm").read_text():  # Only a loop's name has one.
                running, queued = map(int, (thread / "schedstat").read_text().split()[:2])
                yield from ((f"{role}_loops_s", running / 1e9), (f"{role}_queued_s", queued / 1e9))


def machine_counts(folder: Path) -> Iterator[tuple[str, float]]:
    """Of the cores that this program may use, and of the folder's disk."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in cores:
            yield "idle_s", sum(map(int, ticks[3:5])) / TICKS_PER_S
    device = folder.stat().st_dev
    with contextlib.suppress(OSError):
        stat = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
        for name, place in ("reads", 0), ("read_ms", 3), ("writes", 4), ("write_ms", 7):
            yield name, int(stat[place])


def take_counts(nodes: list[Report], folder: Path, metrics: list[Counts]) -> Counts:
    processes = [process_counts(node["role"], node["pid"]) for node in nodes if node.get("pid")]
    return summed([machine_counts(folder), *processes, *(node.items() for node in metrics)])


def timesheet(slices: list[Report]) -> str:
    """For one step. The counts include the warm-ups, so their steps are added."""
    spent = summed(report["spent"].items() for report in slices)
    steps = max(sum(report["steps"] + report["warmup_steps"] for report in slices), 1)

    def each(*names: str, unit: float = 1, digits: int = 2) -> str:
        return "+".join(f"{spent[name] / steps / unit:.{digits}f}" for name in names)

    def micros(*names: str) -> str:
        return each(*names, unit=1e-6, digits=0)

    def cpu(role: str) -> str:
        return f"{role} {micros(f'{role}_user_s', f'{role}_kernel_s')}"

    def latency(kind: str) -> str:
        worst = (max(report[f"{kind}_ms"][rank] or 0 for report in slices) for rank in ("p50", "p99"))
        return "/".join(f"{ms:.0f}" for ms in worst)

    generator = max(report["generator_cpu_us_per_step"] or 0 for report in slices)
    reads = each("storage_page_reads_total", "log_disk_reads_total", "index_reads_total")
    written = each("storage_page_written_bytes_total", "storage_held_written_bytes_total", unit=1e3, digits=1)
    disk_ms = "/".join(f"{spent[f'{kind}_ms'] / max(spent[f'{kind}s'], 1):.1f}" for kind in ("read", "write"))
    return (
        f"  us: {cpu('storage')} (loops {micros('storage_loops_s')} queued {micros('storage_queued_s')}) "
        f"{cpu('engine')} {cpu('sequencer')} load {generator:.0f} idle {micros('idle_s')}; "
        f"reads {reads}; kB {written}; "
        f"ms: disk {disk_ms} resume {latency('cold_resume')} append {latency('append')}"
    )
