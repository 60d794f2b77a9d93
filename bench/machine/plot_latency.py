#!/usr/bin/env python3
"""Draws latency against load from the lines that measure.py printed: plot_latency.py OUT.png < LINES"""

import re
import sys

from matplotlib import pyplot  # type: ignore

LINE = re.compile(r"(\d+) steps/s, append ([\d.]+)/([\d.]+)/[\d.]+ read ([\d.]+)/([\d.]+)/")


def main() -> None:
    runs = [[float(number) for number in found] for found in LINE.findall(sys.stdin.read())]
    rates = [run[0] / 1000 for run in runs]
    figure, (appends, reads) = pyplot.subplots(1, 2, figsize=(9, 3.4), layout="constrained", sharey=True)
    for axes, title, column, limit_ms in ((appends, "append", 1, 10), (reads, "strong read", 3, 5)):
        axes.semilogy(rates, [run[column + 1] for run in runs], "x", label="p99")
        axes.semilogy(rates, [run[column] for run in runs], ".", label="p50")
        axes.axhline(limit_ms, color="grey", linestyle="--", linewidth=1, label="limit for p99")
        axes.set(title=title, xlabel="thousand steps a second")
        axes.yaxis.set_major_formatter("{x:g}")
    appends.set_ylabel("ms")
    appends.legend()
    figure.savefig(sys.argv[1], dpi=100)


if __name__ == "__main__":
    main()
