#!/usr/bin/env python3
"""Draws the peak against the cluster's size, from lines of "BUILD CORES STEPS_PER_S" on standard input."""

import statistics
import sys
from collections import defaultdict

import matplotlib.pyplot as plt  # type: ignore


def main() -> None:
    builds: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for build, cores, rate in map(str.split, sys.stdin):
        builds[build][int(cores)].append(float(rate) / 1e6)
    figure, axes = plt.subplots(figsize=(6, 3.5))
    for build, sizes in builds.items():
        (line,) = axes.plot(list(sizes), [statistics.median(runs) for runs in sizes.values()], label=build)
        for size, runs in sizes.items():
            axes.plot([size] * len(runs), runs, "o", color=line.get_color(), markersize=4)
    axes.set(xlabel="cores", ylabel="million steps a second", xlim=(0, None), ylim=(0, None))
    axes.legend()
    figure.savefig(sys.argv[1], bbox_inches="tight")


if __name__ == "__main__":
    main()
