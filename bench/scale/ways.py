#!/usr/bin/env python3
"""Prints where the milliseconds of an append and of a read go, from the traces that running nodes keep."""

import argparse
import ssl
import statistics
import urllib.request
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise

# For each traced operation and point on its way: when each node saw it pass there, in milliseconds.
Passings = dict[int, dict[str, list[float]]]

WAYS = {
    "a read": ["fetch sent", "relay out", "replica", "relay back", "fetched", "read done"],
    "a read's fence": ["fetch sent", "fenced"],
    "an append's acceptance": ["append sent", "relay out", "door", "primary", "relay back", "accepted"],
    "an append": ["sent", "written", "copied", "synced", "cut", "committed", "at relay", "done"],
}
# Only some operations pass these. For the others they take no time.
_OPTIONAL = {"relay out", "relay back", "door", "at relay", "copied"}


def add_events(passings: Passings, text: str, behind_ms: float = 0, since_ms: float = 0) -> None:
    """Takes the answer to /trace, of a node whose clock is so far behind."""
    for line in text.splitlines():
        key, time_us, point = line.split(" ", 2)
        if (time_ms := int(time_us) / 1000 + behind_ms) >= since_ms:
            passings.setdefault(int(key), defaultdict(list))[point].append(time_ms)


def _time_at(point: str, times: list[float]) -> float:
    if point == "at relay":
        return statistics.mean(times)
    # A cut needs the second copy, with the default f.
    return sorted(times)[min(1 if point == "synced" else 0, len(times) - 1)]


def _legs(way: list[str], points: dict[str, list[float]]) -> list[float] | None:
    if any(point not in points and point not in _OPTIONAL for point in way):
        return None
    times: list[float] = []
    for point in way:
        times.append(_time_at(point, points[point]) if point in points else times[-1])
    return [later - earlier for earlier, later in pairwise(times)]


def _summary(name: str, samples: Iterable[float]) -> str:
    ms = sorted(samples)
    return f"  {name:24}{statistics.mean(ms):7.2f}{ms[len(ms) // 2]:7.2f}{ms[len(ms) * 99 // 100]:7.2f}"


def describe_ways(passings: Passings) -> list[str]:
    lines = []
    for name, way in WAYS.items():
        traced = [legs for points in passings.values() if (legs := _legs(way, points))]
        if not traced:
            continue
        lines.append(f"{f'{name}, {len(traced)} traced':26}   mean    p50    p99")
        for point, leg in zip(way[1:], zip(*traced, strict=True), strict=True):
            lines += [_summary(f"to {point}", leg)] if any(leg) else []
        lines += [_summary("in all", map(sum, traced))] if len(way) > 2 else []
    return lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="The nodes' clocks must agree.")
    parser.add_argument("urls", nargs="+", metavar="URL", help="the HTTP address of every node")
    parser.add_argument("--ca", help="the cluster's CA file, for https")
    arguments = parser.parse_args()
    trust = ssl.create_default_context(cafile=arguments.ca)
    passings: Passings = {}
    for url in arguments.urls:
        with urllib.request.urlopen(f"{url}/trace", timeout=60, context=trust) as answer:
            add_events(passings, answer.read().decode())
    print("\n".join(describe_ways(passings)) or "no operation has been traced: one in 2,048 is")


if __name__ == "__main__":
    main()
