#!/usr/bin/env python3
"""Plots what soak.py recorded, and compares the run's second sixth with its last."""

import argparse
import json
import statistics
from pathlib import Path

import matplotlib.pyplot as plt  # type: ignore
from soak import WINDOW_SECONDS

PANELS = {
    "memory, MiB": ["storage_memory_mib", "engine_memory_mib", "sequencer_memory_mib"],
    "disk, MiB": ["storage_disk_mib", "index_disk_mib", "held_disk_mib", "sequencer_disk_mib"],
    "latency, ms": ["append_p99_ms", "append_p50_ms", "read_p99_ms", "read_p50_ms"],
    "machine's load": ["load"],
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("samples", type=Path)
    parser.add_argument("picture", type=Path)
    arguments = parser.parse_args()

    *rows, report = (json.loads(line) for line in arguments.samples.read_text().splitlines())
    for row, window in zip(rows, report["windows"], strict=True):
        row |= {
            f"{work}_{at}_ms": window[f"{work}_ms"][at]
            for work in ("append", "read")
            for at in ("p50", "p99")
        }
    minutes = [(index + 1) * WINDOW_SECONDS / 60 for index in range(len(rows))]
    sixth = len(rows) // 6

    figure, axes = plt.subplots(len(PANELS), sharex=True, figsize=(8, 7), layout="constrained")
    for panel, (title, names) in zip(axes, PANELS.items(), strict=True):
        for name in names:
            values = [row[name] for row in rows]
            panel.plot(minutes, values, linewidth=1, label=" ".join(name.split("_")[:2]))
            early, late = statistics.median(values[sixth : 2 * sixth]), statistics.median(values[-sixth:])
            print(f"{name}: {early:.4g} -> {late:.4g}, at most {max(values):.4g}")
        panel.set(ylabel=title, yscale="log" if title.startswith("latency") else "linear")
        panel.legend(loc="center left", bbox_to_anchor=(1, 0.5), fontsize="small")
    axes[-1].set_xlabel("minutes")
    figure.savefig(arguments.picture, dpi=80)


if __name__ == "__main__":
    main()
