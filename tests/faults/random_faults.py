#!/usr/bin/env python3
"""Runs load on a cluster of real processes under faults drawn from a seed, and checks what clients saw.

Backups are taken all the while. Some are restored, and what they hold is checked too.
"""

import argparse
import sched
import sys
import time
from collections import Counter
from collections.abc import Callable
from random import Random

import faults
from backups import Backups
from cluster import Cluster, Failed, Node, add_cluster_options, log, open_cluster
from faults import Fault, Scene, Steps
from load import Recorder, check

# So that a short run rolls and recycles segments, reads from disk, compacts the metalog and moves replicas.
SMALL_LIMITS = [
    "storage.segment=1MiB",
    "storage.recent=8MiB",
    "storage.cache=1MiB",
    "storage.index_postings=4096",
    "storage.index_cache=1MiB",
    "sequencer.snapshot_every=2000",
    "sequencer.rebuild_after=3s",
]


class Rounds:
    """A round hits up to f storage nodes, a minority of the sequencers and some other nodes, at overlapping
    times. Then the cluster must heal by itself, so the damage of two rounds never adds up."""

    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        self.counts: Counter[str] = Counter()
        self._cluster = cluster
        self._random = Random(arguments.seed)
        self._allowed = allowed_faults(cluster, arguments.only)
        self._seconds: float = arguments.seconds
        self._longest: float = arguments.longest
        self._wide_share: float = arguments.wide
        self._scheduler = sched.scheduler()

    def run(self, meanwhile: Callable[[], None]) -> None:
        """Calls `meanwhile` often, while faults last."""
        end = time.monotonic() + self._seconds
        while time.monotonic() < end:
            self.run_one(meanwhile)
            meanwhile()

    def run_one(self, meanwhile: Callable[[], None]) -> None:
        if self._random.random() < self._wide_share:
            self._plan_wide_fault()
        while self._scheduler.empty():
            self._plan_node_faults()
        while (seconds := self._scheduler.run(blocking=False)) is not None:
            time.sleep(min(seconds, 0.3))
            meanwhile()
        log(f"healthy again after {self._cluster.wait_until_healthy():.1f} s")
        time.sleep(self._random.uniform(0, 0.5))

    def _plan_wide_fault(self) -> None:
        nodes = self._cluster.nodes
        if self._random.random() < 0.5:
            self._plan([faults.kill, faults.power_loss, faults.fill_disk], nodes)
        else:
            self._plan(faults.ON_NETWORK, self._random.sample(nodes, len(nodes) // 2))

    def _plan_node_faults(self) -> None:
        cluster = self._cluster
        stateless = faults.ON_PROCESSES + faults.ON_NETWORK
        leader = cluster.leader()
        sequencers = self._random.sample(cluster.of_role("sequencer"), len(cluster.of_role("sequencer")))
        if self._random.random() < 0.5:
            sequencers.sort(key=lambda node: node is not leader)
        candidates = [
            (self._random.sample(cluster.of_role("storage"), cluster.f), faults.ALL, 0.7),
            (sequencers[: (len(sequencers) - 1) // 2], faults.ALL, 0.5),
            (self._random.sample(cluster.of_role("engine"), 1), stateless, 0.3),
            (
                self._random.sample(cluster.of_role("relay"), len(cluster.of_role("relay")) // 2),
                stateless,
                0.4,
            ),
        ]
        for nodes, choices, chance in candidates:
            for node in nodes:
                if self._random.random() < chance:
                    self._plan(choices, [node])

    def _plan(self, choices: list[Fault], victims: list[Node]) -> None:
        choices = [fault for fault in choices if fault in self._allowed]
        if not choices:
            return
        fault = self._random.choice(choices)
        seconds = self._longest * self._random.random() ** 2
        scene = Scene(self._cluster, victims, Random(self._random.getrandbits(64)), seconds)
        delay = self._random.choice([0, self._random.uniform(0, self._longest / 4)])
        self._scheduler.enter(delay, 0, self._advance, (self._announced(fault, scene),))

    def _announced(self, fault: Fault, scene: Scene) -> Steps:
        self.counts[fault.__name__] += 1
        log(f"{fault.__name__} {' '.join(node.name for node in scene.victims)} for {scene.seconds:.2f} s")
        yield from fault(scene)

    def _advance(self, steps: Steps) -> None:
        self._cluster.require_no_crash()
        seconds = next(steps, None)
        if seconds is not None:
            self._scheduler.enter(seconds, 0, self._advance, (steps,))


def is_possible(fault: Fault, cluster: Cluster) -> bool:
    if fault in faults.ON_OWN_DISKS:
        return cluster.has_own_disks
    return cluster.sandboxed or fault not in faults.ON_NETWORK


def allowed_faults(cluster: Cluster, only: list[str] | None) -> set[Fault]:
    wanted = [fault for fault in faults.ALL if only is None or fault.__name__ in only]
    left_out = [fault.__name__ for fault in wanted if not is_possible(fault, cluster)]
    if left_out:
        log(f"without root, namespaces and loop devices, these are left out: {' '.join(left_out)}")
    if len(left_out) == len(wanted):
        raise Failed("none of the faults asked for is possible here")
    return {fault for fault in wanted if fault.__name__ not in left_out}


def parser_for(description: str) -> argparse.ArgumentParser:
    names = [fault.__name__ for fault in faults.ALL]
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_cluster_options(parser, SMALL_LIMITS)
    parser.add_argument("--seed", type=int, default=1, help="draws the faults and the workload")
    parser.add_argument("--seconds", type=float, default=60, help="how long to go on starting faults")
    parser.add_argument("--rate", type=int, default=4000, help="calls a second, in all")
    parser.add_argument(
        "--keep", type=int, default=30000, help="records to keep when trimming; 0 never trims"
    )
    parser.add_argument("--longest", type=float, default=4, help="seconds that a fault may last")
    parser.add_argument(
        "--wide", type=float, default=0.2, help="the share of rounds that hit all nodes, or half"
    )
    parser.add_argument(
        "--erase", action=argparse.BooleanOptionalAction, default=True, help="whether tags are erased too"
    )
    parser.add_argument("--only", nargs="+", choices=names, help="draw only these faults")
    return parser


def run_faults(cluster: Cluster, arguments: argparse.Namespace, plot: type[Rounds] = Rounds) -> None:
    rounds = plot(cluster, arguments)
    erasing = ["--erase"] if arguments.erase else []
    recorders = [
        Recorder(cluster.client, 2 * arguments.seed + index, arguments.rate // 2, *flags)
        for index, flags in enumerate([["--keep", str(arguments.keep)], erasing])
    ]
    backups = Backups(cluster, arguments.restores, arguments.seed)

    def poll() -> None:
        backups.poll()
        for recorder in recorders:
            recorder.require_running()

    try:
        rounds.run(poll)
        backups.finish()
        for recorder in recorders:
            recorder.finish()
        cluster.require_no_crash()
        backups.read_restored()
    finally:
        backups.abandon()
        log(f"{rounds.counts.total()} faults: {dict(sorted(rounds.counts.items()))}")
        ended_well = all([recorder.abandon() for recorder in recorders])
        check(cluster.client, partial=not ended_well)


def main() -> int:
    parser = parser_for(__doc__)
    parser.add_argument("--restores", type=int, default=2, help="how many of the run's backups to restore")
    arguments = parser.parse_args()
    return open_cluster(arguments, lambda cluster: run_faults(cluster, arguments))


if __name__ == "__main__":
    sys.exit(main())
