#!/usr/bin/env python3
"""Draws the timeline in a report of run.py."""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as plt  # type: ignore

_WAITS = {"worst_append_ms": "append", "worst_read_ms": "read"}
_FOCUSED_WAITS = {"worst_focus_ms": "the paused shard's work", "worst_rest_ms": "other work"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("picture", type=Path, help="such as timeline.png")
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    figure, (rates, waits) = plt.subplots(2, sharex=True, figsize=(9, 4.6), layout="constrained")
    for name, load in report["loads"].items():
        timeline = load["timeline"]
        seconds = [i * timeline["tick_ms"] / 1000 for i in range(len(timeline["steps_per_s"]))]
        rates.plot(seconds, [rate / 1e3 for rate in timeline["steps_per_s"]], linewidth=1, label=name)
        columns = _FOCUSED_WAITS if "worst_focus_ms" in timeline else _WAITS
        if len(report["loads"]) > 1:
            waits.plot(
                seconds, list(map(max, *(timeline[column] for column in columns))), linewidth=1, label=name
            )
            continue
        for column, label in columns.items():
            waits.plot(seconds, timeline[column], linewidth=1, label=label)
    for begin, end, what in report["events"]:
        for axes in (rates, waits):
            axes.axvspan(begin, end, color="0.9")
        rates.text(
            (begin + end) / 2, 1.02, what, ha="center", fontsize=8, transform=rates.get_xaxis_transform()
        )
    rates.set(
        ylabel="thousands finished a second", ylim=(0, None), xlim=(0, report["arguments"]["seconds"] - 0.1)
    )
    waits.set(ylabel="longest wait that ended, ms", yscale="log", ylim=(10, None), xlabel="seconds")
    for axes in (rates, waits):
        axes.legend(fontsize=8, loc="upper right")
        axes.grid(alpha=0.3)
    figure.savefig(arguments.picture, dpi=90)


if __name__ == "__main__":
    main()
