"""Judges a report of `metalog bench --json --window 1` by the targets in docs/performance.md.

Times are in seconds of the measured run. Work counts in the second in which it began, so the second before a
fault is the fault's too. Calm is the median of the seconds before that one.
"""

import math
import statistics
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]

TIMES_CALM = 2
UNMOVED = 1.25  # What still counts as calm's own figure.
FLOOD_TIMES_PEAK = 3
_KINDS = ("append", "read")
_LONGEST_WAIT_MS = 250
_BACK_MS = 300
_FLOOD_GOODPUT = 0.8
_CALM_AFTER_S = 5


def late_seconds(arrivals: Iterable[int], timely: Iterable[int], tick_s: float) -> float:
    """From the counts of each tick. A step that isn't timely adds one over the rate that was offered then."""
    return tick_s * sum(1 - kept / offered for offered, kept in zip(arrivals, timely, strict=True) if offered)


@dataclass(frozen=True)
class Verdict:
    kept: bool
    what: str

    def __str__(self) -> str:
        return f"{'kept  ' if self.kept else 'MISSED'} {self.what}"


@dataclass(frozen=True)
class Trouble:
    """One fault, in the results of one load."""

    load: Json
    first: float  # When the run's first fault began.
    begin: float
    end: float
    until: float = math.inf  # When the next begins.

    def _figures(self, windows: Iterable[Json], part: str, kind: str, figure: str) -> list[float]:
        return [window.get(part, window)[f"{kind}_ms"][figure] for window in windows]

    def calm(self, kind: str, figure: str) -> float:
        windows = self.load["windows"][: max(int(self.first) - 1, 1)]
        return statistics.median(self._figures(windows, "rest", kind, figure))

    def since(self, second: float, kind: str, figure: str, part: str = "rest") -> list[float]:
        windows = (w for w in self.load["windows"] if int(second) <= w["start_s"] <= self.until - 2)
        return self._figures(windows, part, kind, figure)

    def _rates(self, begin: float, end: float) -> list[float]:
        timeline = self.load["timeline"]
        first, last = (round(1000 * second / timeline["tick_ms"]) for second in (begin, end))
        rates: list[float] = timeline["steps_per_s"][first:last]
        return rates + [0] * (last - first - len(rates))

    def near_calm(
        self, whose: str, *figures: str, times: float = TIMES_CALM, yardstick: "Trouble | None" = None
    ) -> list[Verdict]:
        """Every second stays within so many times calm, which is the yardstick's if there is one."""
        verdicts = []
        for kind in _KINDS:
            for figure in figures:
                calm, seconds = (
                    (yardstick or self).calm(kind, figure),
                    self.since(self.begin - 1, kind, figure),
                )
                over = sum(value > times * calm for value in seconds)
                verdicts.append(
                    Verdict(
                        over == 0 and min(seconds, default=0) > 0,
                        f"{whose}, {kind} {figure.replace('p999', 'p99.9')} within {times} times calm's "
                        f"{calm:.1f} ms: {max(seconds, default=0):.1f} at worst, "
                        f"over in {over} of {len(seconds)} seconds",
                    )
                )
        return verdicts

    def short_waits(self) -> Verdict:
        """Without shards in focus, all work is taken for the failed node's."""
        kinds = (*_KINDS, "spanning_append")
        longest = max(max(self.since(self.begin - 1, kind, "max", "focus"), default=0) for kind in kinds)
        calm = max(self.calm(kind, "max") for kind in kinds)
        what = (
            f"its work waits under {_LONGEST_WAIT_MS} ms: {longest:.0f} at most, against {calm:.0f} in calm"
        )
        return Verdict(0 < longest < _LONGEST_WAIT_MS, what)

    def lost_node(self) -> list[Verdict]:
        return [self.short_waits(), *self.near_calm("other work", "p99")]

    def paused_shard(self) -> list[Verdict]:
        return self.near_calm("other work", "p99", "p999")

    def lost_leader(self) -> list[Verdict]:
        """Steps are back once they end at half of calm's rate, for three ticks in a row."""
        calm = statistics.median(self._rates(0, self.first))
        rates = self._rates(self.begin, self.end)
        back = next(
            (tick for tick in range(len(rates)) if min(rates[tick : tick + 3]) >= calm / 2), len(rates)
        )
        back_ms = back * self.load["timeline"]["tick_ms"]
        p99 = max(self.since(self.begin - 1, "append", "p99"), default=0)
        what = f"steps are back in {_BACK_MS} ms: {back_ms}, with an append p99 of {p99:.0f} ms at worst"
        return [Verdict(calm > 0 and back_ms <= _BACK_MS, what)]

    def slow_node(self) -> list[Verdict]:
        """The cluster has two seconds to route around it."""
        later = Trouble(self.load, self.first, self.begin + 3, self.end, self.until)
        return later.near_calm("from 2 s on", "p99")

    def flood(self, peak: float) -> list[Verdict]:
        share = statistics.mean(self._rates(self.begin, self.end)) / peak
        # A second in which nothing began has a p99 of 0: every function was still waiting.
        seconds = {kind: self.since(self.end, kind, "p99") for kind in _KINDS}
        troubled = max(
            (
                second
                for kind, values in seconds.items()
                for second, value in enumerate(values, 1)
                if not 0 < value <= TIMES_CALM * self.calm(kind, "p99")
            ),
            default=0,
        )
        seen = len(seconds["read"])
        return [
            Verdict(share >= _FLOOD_GOODPUT, f"goodput is {_FLOOD_GOODPUT:.0%} of the peak: {share:.0%}"),
            Verdict(
                troubled <= _CALM_AFTER_S and troubled < seen,
                f"calm {_CALM_AFTER_S} s after: {'after' if troubled < seen else 'not within'} {troubled} s",
            ),
        ]
