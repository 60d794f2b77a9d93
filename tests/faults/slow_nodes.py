#!/usr/bin/env python3
"""Measures how long clients wait beside a node that is slow but alive, from 2 s after that began."""

import argparse
import sys
import time
from random import Random

import faults
import stalls
from cluster import Cluster, log, open_cluster

_GRACE_S = 2


def stop_for_60_ms_in_100(scene: faults.Scene) -> faults.Steps:
    for _ in range(int(scene.seconds * 10)):
        yield from faults.pause(faults.Scene(scene.cluster, scene.victims, scene.random, 0.06))
        yield 0.04


def narrow_and_lossy(scene: faults.Scene) -> faults.Steps:
    network, (victim,) = scene.cluster.network, scene.victims
    network.limit(victim.host, kbit_s=1000)
    table = network.drop([(victim.host, other.host) for other in scene.others], percent=2)
    yield scene.seconds
    network.restore(table)
    network.limit(victim.host, kbit_s=None)


def slow_each_down(cluster: Cluster, arguments: argparse.Namespace) -> list[stalls.Period]:
    periods = [stalls.stay_calm(cluster, arguments.calm)]
    random = Random(arguments.seed)
    for kind in stalls.KINDS * arguments.repeats:
        for fault in [stop_for_60_ms_in_100, *([narrow_and_lossy] if cluster.sandboxed else [])]:
            victim, hit_shards = stalls.choose_victim(cluster, kind, random)
            start, failovers = time.time_ns() + _GRACE_S * 10**9, stalls.failovers(cluster)
            for seconds in fault(faults.Scene(cluster, [victim], random, _GRACE_S + 3)):
                time.sleep(seconds)
            periods.append(stalls.Period(f"{kind}: {fault.__name__}", start, time.time_ns(), hit_shards))
            log(f"{periods[-1].name}: {stalls.failovers(cluster) - failovers} failovers and elections")
            cluster.wait_until_healthy()
            time.sleep(_GRACE_S)
    return periods


def main() -> int:
    arguments = stalls.parse_arguments(__doc__)
    return open_cluster(
        arguments, lambda cluster: stalls.measure(cluster, arguments, slow_each_down), own_disks=False
    )


if __name__ == "__main__":
    sys.exit(main())
