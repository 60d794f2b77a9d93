"""The drill's report: the late seconds of each phase, as a table, as JSON and as a picture."""

import argparse
import json
from collections import Counter
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import cpu
from bounds import late_seconds

_TICK_S = 0.1
_KINDS = ("generator", "engine", "storage")


@dataclass
class Phase:
    name: str
    begin_s: float
    seconds: float
    offered_per_s: float
    late_s: float
    longest_wait_ms: float


class Timeline:
    """Of the steady tenants, by the tick."""

    def __init__(self, start: float, results: list[dict[str, Any]]) -> None:
        self.arrivals: Counter[int] = Counter()
        self.timely: Counter[int] = Counter()
        self.longest_wait_ms: dict[int, float] = {}
        for result in results:
            if result["tenant"] in ("ageing", "peak", "flood", "wave"):
                continue
            columns = (
                result["timeline"][name]
                for name in ("arrivals", "timely", "worst_append_ms", "worst_read_ms")
            )
            first = round((result["start_unix_ms"] / 1000 - start) / _TICK_S)
            for tick, (arrivals, timely, *waits) in enumerate(zip(*columns, strict=True), first):
                self.arrivals[tick] += arrivals
                self.timely[tick] += timely
                self.longest_wait_ms[tick] = max(self.longest_wait_ms.get(tick, 0), *waits)
        self.ticks = range(max(self.arrivals) + 1)

    def phase(self, name: str, ticks: range) -> Phase:
        seconds = len(ticks) * _TICK_S
        arrivals = [self.arrivals[tick] for tick in ticks]
        return Phase(
            name,
            ticks.start * _TICK_S,
            seconds,
            sum(arrivals) / seconds,
            late_seconds(arrivals, (self.timely[tick] for tick in ticks), _TICK_S),
            max(self.longest_wait_ms.get(tick, 0) for tick in ticks),
        )


def _plot(timeline: Timeline, phases: list[Phase], picture: Path) -> None:
    import matplotlib.pyplot as plt  # type: ignore

    figure, (rates, waits) = plt.subplots(2, sharex=True, figsize=(11, 5), layout="constrained")
    seconds = [tick * _TICK_S for tick in timeline.ticks]
    for label, counts in ("offered", timeline.arrivals), ("late", timeline.arrivals - timeline.timely):
        rates.plot(
            seconds, [counts[tick] / _TICK_S / 1000 for tick in timeline.ticks], linewidth=1, label=label
        )
    waits.plot(seconds, [timeline.longest_wait_ms.get(tick) for tick in timeline.ticks], linewidth=1)
    for phase in phases:
        for axes in rates, waits:
            axes.axvline(phase.begin_s, color="0.7", linewidth=0.7)
        rates.text(
            phase.begin_s, 1.03, phase.name, rotation=40, fontsize=8, transform=rates.get_xaxis_transform()
        )
    rates.set(ylabel="1,000 steps a second", ylim=(0, None))
    rates.legend(fontsize=8)
    waits.set(ylabel="longest wait, ms", yscale="log", xlabel="seconds")
    figure.savefig(picture, dpi=90)


def report(
    arguments: argparse.Namespace,
    peak: float,
    starts: list[tuple[str, float]],
    results: list[dict[str, Any]],
    cpu_samples: list[dict[str, Any]],
) -> bool:
    """Returns whether every answer was right."""
    timeline = Timeline(starts[0][1], results)
    bounds = [*(round((start - starts[0][1]) / _TICK_S) for _, start in starts), timeline.ticks.stop]
    spans = ((name, range(bounds[i], bounds[i + 1])) for i, (name, _) in enumerate(starts))
    phases = [timeline.phase(name, ticks) for name, ticks in spans if ticks]
    print(f"\nThe first hosts' peak is {peak:,.0f} steps a second.")
    print("The last columns are the busiest host's cores, and how much the busiest thread wanted one.")
    print(
        f"{'phase':<15}{'seconds':>9}{'steps/s':>11}{'late seconds':>14}{'longest wait, ms':>18}",
        *(f"{kind:>11}" for kind in _KINDS),
    )
    for row in [*phases, timeline.phase("all", timeline.ticks)]:
        print(
            f"{row.name:<15}{row.seconds:>9.1f}{row.offered_per_s:>11,.0f}{row.late_s:>14.3f}{row.longest_wait_ms:>18.0f}",
            *(
                f"{cpu.summarize(cpu_samples, kind, starts[0][1] + row.begin_s, row.seconds):>11}"
                for kind in _KINDS
            ),
        )
    if waves := [result for result in results if result["tenant"] == "wave"]:
        resumes, errors = (sum(wave[name] for wave in waves) for name in ("steps", "errors"))
        seconds = max(wave["seconds"] for wave in waves)
        print(f"the wave: {resumes:,} resumes in {seconds:.1f} s, with {errors:,} errors")
    wrong = sum(result["wrong_answers"] for result in results)
    print(
        f"wrong answers: {wrong}", *(one for result in results for one in result["wrong_examples"]), sep="\n"
    )
    if unchecked := sum(result["unchecked_steps"] for result in results):
        print(f"steps that the retention may have overtaken: {unchecked}")
    if arguments.report:
        arguments.report.write_text(
            json.dumps(
                {"peak": peak, "phases": list(map(asdict, phases)), "loads": results, "cpu": cpu_samples}
            )
        )
    if arguments.plot:
        _plot(timeline, phases, arguments.plot)
    return bool(wrong == 0)
