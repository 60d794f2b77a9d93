#!/usr/bin/env python3
"""Prints where the milliseconds of an append and of a read go, from the traces that running nodes keep."""

import argparse
import ssl
import statistics
import urllib.request
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import NamedTuple


class Moment(NamedTuple):
    ms: float
    host: str


# For each traced operation and point on its way: when each node saw it pass there.
Passings = dict[int, dict[str, list[Moment]]]

WAYS = {
    "a read": ["fetch sent", "relay out", "replica", "relay back", "fetched", "read done"],
    "a read's barrier": ["fetch sent", "fenced"],
    "an append's acceptance": ["append sent", "relay out", "door", "primary", "relay back", "accepted"],
    "an append": ["sent", "written", "copied", "synced", "cut", "committed", "at relay", "done"],
}
# Only some operations pass these. For the others they take no time.
_OPTIONAL = {"relay out", "relay back", "door", "at relay", "copied"}


def add_events(passings: Passings, text: str, host: str, behind_ms: float = 0, since_ms: float = 0) -> None:
    """Takes the answer to /trace, of a node whose clock is so far behind."""
    for line in text.splitlines():
        key, time_us, point = line.split(" ", 2)
        if (time_ms := int(time_us) / 1000 + behind_ms) >= since_ms:
            passings.setdefault(int(key), defaultdict(list))[point].append(Moment(time_ms, host))


def _passing_at(point: str, moments: list[Moment]) -> Moment:
    if point == "at relay":
        return Moment(statistics.mean(moment.ms for moment in moments), "")
    # A cut needs the second copy, with the default f.
    return sorted(moments)[min(1 if point == "synced" else 0, len(moments) - 1)]


def _legs(way: list[str], points: dict[str, list[Moment]]) -> list[Moment] | None:
    """How long each took, and where it ended."""
    if any(point not in points and point not in _OPTIONAL for point in way):
        return None
    passed: list[Moment] = []
    for point in way:
        passed.append(_passing_at(point, points[point]) if point in points else Moment(passed[-1].ms, ""))
    return [Moment(later.ms - earlier.ms, later.host) for earlier, later in pairwise(passed)]


def _traced(passings: Passings, way: list[str]) -> list[list[Moment]]:
    return [legs for points in passings.values() if (legs := _legs(way, points))]


def _means_by_host(legs: Iterable[Moment]) -> dict[str, float]:
    by_host = defaultdict(list)
    for leg in legs:
        by_host[leg.host].append(leg.ms)
    return {host: statistics.mean(ms) for host, ms in by_host.items()}


def mean_legs_ms(passings: Passings) -> dict[str, float]:
    """Of the legs that end at each host."""
    return _means_by_host(leg for way in WAYS.values() for legs in _traced(passings, way) for leg in legs)


def _summary(name: str, legs: Sequence[Moment]) -> str:
    """The legs come in the order of their operations' whole times."""
    ms = sorted(leg.ms for leg in legs)
    slowest = statistics.mean(leg.ms for leg in legs[len(legs) * 99 // 100 :])
    hosts = sorted((mean, host) for host, mean in _means_by_host(legs).items())
    figures = [statistics.mean(ms), *(ms[len(ms) * percent // 100] for percent in (50, 90, 99)), ms[-1]]
    figures += [slowest, hosts[len(hosts) // 2][0], hosts[len(hosts) * 9 // 10][0], hosts[-1][0]]
    return f"  {name:34}{''.join(f'{figure:7.2f}' for figure in figures)} {hosts[-1][1]}"


def describe_ways(passings: Passings) -> list[str]:
    """`slow` is the mean in the slowest 1% of the operations. The last three are of the hosts' means."""
    lines = []
    for name, way in WAYS.items():
        traced = sorted(_traced(passings, way), key=lambda legs: sum(leg.ms for leg in legs))
        if not traced:
            continue
        columns = "   mean    p50    p90    p99   last   slow hosts:half 90%  last"
        lines.append(f"{f'{name}, {len(traced)} traced':36}{columns}")
        for point, legs in zip(way[1:], zip(*traced, strict=True), strict=True):
            lines += [_summary(f"to {point}", legs)] if any(leg.ms for leg in legs) else []
        wholes = [Moment(sum(leg.ms for leg in legs), legs[-1].host) for legs in traced]
        lines += [_summary("in all", wholes)] if len(way) > 2 else []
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
            add_events(passings, answer.read().decode(), url)
    print("\n".join(describe_ways(passings)) or "no operation has been traced: one in 2,048 is")


if __name__ == "__main__":
    main()
