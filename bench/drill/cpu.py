"""The CPU of a host's processes. A generator that lacks CPU makes steps late, just as a slow cluster does."""

import threading
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from statistics import fmean
from typing import Any

_PERIOD_S = 1


def _read_threads(pid: int) -> dict[str, tuple[int, int]]:
    """The nanoseconds for which each thread has run, and has waited for a core."""
    threads = {}
    with suppress(FileNotFoundError, ProcessLookupError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            ran, waited, _ = (thread / "schedstat").read_text().split()
            threads[thread.name] = (int(ran), int(waited))
    return threads


class CpuWatch:
    """Takes a sample of each kind of process every second."""

    def __init__(self, processes: Callable[[], list[tuple[str, int]]]) -> None:
        self.samples: list[dict[str, Any]] = []
        self._processes = processes
        threading.Thread(target=self._watch, daemon=True).start()

    def _watch(self) -> None:
        before: dict[str, tuple[int, int]] = {}
        while True:
            began_ns = time.monotonic_ns()
            time.sleep(_PERIOD_S)
            period_ns = time.monotonic_ns() - began_ns
            shares = defaultdict(list)
            for kind, pid in self._processes():
                for thread, (ran, waited) in _read_threads(pid).items():
                    if earlier := before.get(thread):
                        shares[kind].append(
                            ((ran - earlier[0]) / period_ns, (waited - earlier[1]) / period_ns)
                        )
                    before[thread] = (ran, waited)
            self.samples += (
                {
                    "unix_s": time.time() - _PERIOD_S / 2,
                    "kind": kind,
                    "cores": sum(ran for ran, _ in threads),
                    "busiest": min(1, max(ran + waited for ran, waited in threads)),
                }
                for kind, threads in shares.items()
            )


def summarize(samples: list[dict[str, Any]], kind: str, begin_s: float, seconds: float) -> str:
    """The cores of the busiest host, and how much its busiest thread wanted one, as means over time."""
    by_second = defaultdict(list)
    for sample in samples:
        if sample["kind"] == kind and 0 <= sample["unix_s"] - begin_s < seconds:
            by_second[int(sample["unix_s"] - begin_s)].append(sample)
    if not by_second:
        return "-"
    cores, busiest = (
        fmean(max(sample[name] for sample in second) for second in by_second.values())
        for name in ("cores", "busiest")
    )
    return f"{cores:.1f}, {busiest:4.0%}"
