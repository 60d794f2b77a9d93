"""The faults. Each is a generator that starts its fault, yields the seconds to wait, and heals it."""

import itertools
import os
import shutil
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from random import Random

from cluster import Cluster, Node
from sandbox import Direction, run

Steps = Iterator[float]


@dataclass(frozen=True)
class Scene:
    cluster: Cluster
    victims: Sequence[Node]
    random: Random
    seconds: float

    @property
    def others(self) -> list[Node]:
        return [node for node in self.cluster.nodes if node not in self.victims]


def kill(scene: Scene) -> Steps:
    for node in scene.victims:
        node.kill()
    yield scene.seconds
    for node in scene.victims:
        node.start()


def crash_loop(scene: Scene) -> Steps:
    """Kills again during recovery."""
    for _ in range(4):
        yield from kill(Scene(scene.cluster, scene.victims, scene.random, 0))
        yield scene.random.uniform(0, 0.3)


def terminate(scene: Scene) -> Steps:
    for node in scene.victims:
        node.terminate()
    yield scene.seconds
    for node in scene.victims:
        node.start()


def _stopped(victims: Sequence[Node], seconds: float) -> Steps:
    for node in victims:
        node.signal(signal.SIGSTOP)
    yield seconds
    for node in victims:
        node.signal(signal.SIGCONT)


def pause(scene: Scene) -> Steps:
    yield from _stopped(scene.victims, scene.seconds)


def stutter(scene: Scene) -> Steps:
    """Slow but alive."""
    period = scene.random.choice([0.02, 0.08, 0.25])
    for _ in range(int(scene.seconds / period) + 1):
        yield from _stopped(scene.victims, 0.9 * period)
        yield 0.1 * period


def wipe(scene: Scene) -> Steps:
    for seconds in kill(scene):
        for node in scene.victims:
            shutil.rmtree(node.data, ignore_errors=True)
        yield seconds


def roll_back(scene: Scene) -> Steps:
    """Restarts from a copy of the disk, which an earlier round may have made."""
    (node,) = scene.victims
    copy = node.disk.path.with_suffix(".copy")
    if scene.random.random() < 0.6 or not copy.exists():
        shutil.rmtree(copy, ignore_errors=True)
        node.freeze()
        run("cp", "-a", "--sparse=always", node.data, copy)
        node.signal(signal.SIGCONT)
    yield scene.seconds
    node.kill()
    shutil.rmtree(node.data)
    run("cp", "-a", copy, node.data)
    node.start()


def _flip_bits(node: Node, random: Random) -> None:
    files = sorted(path for path in node.data.rglob("*") if path.is_file())
    for path in random.sample(files, min(len(files), random.choice([1, 3, 50]))):
        try:
            with path.open("r+b", buffering=0) as file:
                size = os.fstat(file.fileno()).st_size
                for _ in range(random.choice([1, 10]) if size else 0):
                    # Files are made larger than their contents, so aim at the front more often.
                    at = random.randrange(max(1, size >> random.randrange(10)))
                    for byte in os.pread(file.fileno(), 1, at):
                        os.pwrite(file.fileno(), bytes([byte ^ 1 << random.randrange(8)]), at)
                os.fsync(file.fileno())
        except FileNotFoundError:
            continue  # A running node deleted it.


def corrupt(scene: Scene) -> Steps:
    for seconds in kill(scene):
        for node in scene.victims:
            _flip_bits(node, scene.random)
        yield seconds


def corrupt_live(scene: Scene) -> Steps:
    for node in scene.victims:
        node.freeze()
        _flip_bits(node, scene.random)
        node.signal(signal.SIGCONT)
    yield scene.seconds


def fill_disk(scene: Scene) -> Steps:
    """Lasts longer, since a node has spare segments to use up. At times it must restart on the full disk."""
    victims = [node for node in scene.victims if node.disk.is_own]
    for node in victims:
        node.disk.fill()
    yield 2 * scene.seconds
    if scene.random.random() < 0.3:
        yield from kill(Scene(scene.cluster, victims, scene.random, 0))
    yield scene.seconds
    for node in victims:
        node.disk.free()


def _restart_on_remounted_disks(victims: Sequence[Node]) -> Steps:
    for disk in (node.disk for node in victims if node.disk.is_own):
        while not disk.try_unmount():
            yield 0.05
        disk.mount()
    for node in victims:
        node.start()


def fail_disk(scene: Scene) -> Steps:
    """The node runs on while its writes and syncs fail. It may exit."""
    for node in scene.victims:
        node.may_exit = True
        node.disk.fail()
    yield scene.seconds
    for node in scene.victims:
        node.kill()
    yield from _restart_on_remounted_disks(scene.victims)


def power_loss(scene: Scene) -> Steps:
    """Unsynced writes are lost, and peers see no connection close."""
    for node in scene.victims:
        node.signal(signal.SIGSTOP)
    for node in scene.victims:
        node.freeze()
        if node.disk.is_own:
            node.disk.fail()
    for seconds in _dropping(scene, _both_ways(scene.victims, scene.others)):
        for node in scene.victims:
            node.kill()
        yield seconds
    yield from _restart_on_remounted_disks(scene.victims)


def _one_way(senders: Sequence[Node], receivers: Sequence[Node]) -> list[Direction]:
    return [(a.host, b.host) for a, b in itertools.product(senders, receivers)]


def _both_ways(one: Sequence[Node], other: Sequence[Node]) -> list[Direction]:
    return _one_way(one, other) + _one_way(other, one)


def _dropping(scene: Scene, directions: list[Direction], percent: int = 100) -> Steps:
    table = scene.cluster.network.drop(directions, percent)
    yield scene.seconds
    scene.cluster.network.restore(table)


def partition(scene: Scene) -> Steps:
    """Also tells the checker which engines had no majority of the sequencers on their side."""
    sequencers = len(scene.cluster.of_role("sequencer"))
    for seconds in _dropping(scene, _both_ways(scene.victims, scene.others)):
        start = time.time_ns()
        yield seconds
        for side in scene.victims, scene.others:
            if 2 * sum(node.role == "sequencer" for node in side) <= sequencers:
                scene.cluster.note_cut_off([node for node in side if node.role == "engine"], start)


def mute(scene: Scene) -> Steps:
    yield from _dropping(scene, _one_way(scene.victims, scene.others))


def deafen(scene: Scene) -> Steps:
    yield from _dropping(scene, _one_way(scene.others, scene.victims))


def partial_partition(scene: Scene) -> Steps:
    unreachable = [node for node in scene.others if scene.random.random() < 0.4]
    yield from _dropping(scene, _both_ways(scene.victims, unreachable))


def lose_packets(scene: Scene) -> Steps:
    yield from _dropping(scene, _both_ways(scene.victims, scene.others), scene.random.choice([2, 10, 40]))


Fault = Callable[[Scene], Steps]

ON_PROCESSES: list[Fault] = [kill, crash_loop, terminate, pause, stutter]
ON_FILES: list[Fault] = [wipe, roll_back, corrupt, corrupt_live]
ON_OWN_DISKS: list[Fault] = [fill_disk, fail_disk, power_loss]
ON_NETWORK: list[Fault] = [partition, mute, deafen, partial_partition, lose_packets]
ALL = ON_PROCESSES + ON_FILES + ON_OWN_DISKS + ON_NETWORK
