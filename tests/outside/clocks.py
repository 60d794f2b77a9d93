"""Orders moments on different machines, by datagrams that the recorders exchange. No wall clock is used."""

import bisect
import collections
import contextlib
import itertools
import json
import math
import select
import socket
import time
from collections.abc import Callable, Iterable
from typing import NamedTuple

# The only assumption: two machines' oscillators differ by less than this. Quartz is ten times better.
DRIFT = 500e-6
BEACON_S = 0.02


def now() -> float:
    """One clock for all processes of a machine, which nothing sets or slews."""
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


class Moment(NamedTuple):
    clock: str  # The name of the recorder on whose machine it was read.
    time: float


Beacon = tuple[Moment, Moment]  # Sent and received.


def address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def exchange_beacons(name: str, listen: str, peers: list[str], going: Callable[[], bool]) -> list[Beacon]:
    """Tells the peers the time, and gives what they told."""
    beacons = []
    with socket.socket(type=socket.SOCK_DGRAM) as port:
        port.bind(address(listen))
        port.setblocking(False)
        while going():
            for peer in peers:
                with contextlib.suppress(OSError):  # It may be cut off.
                    port.sendto(json.dumps([name, now()]).encode(), address(peer))
            until = now() + BEACON_S
            while (left := until - now()) > 0 and select.select([port], [], [], left)[0]:
                with contextlib.suppress(OSError, ValueError, TypeError):
                    sender, sent = json.loads(port.recv(512))
                    beacons.append((Moment(str(sender), float(sent)), Moment(name, now())))
    return beacons


class Lead:
    """The most that one clock can be ahead of another, since a beacon arrives after it was sent."""

    def __init__(self, trips: list[tuple[float, float]]) -> None:
        trips.sort()
        self.times = [sent for sent, _ in trips]
        self.leads = [received - sent for sent, received in trips]
        forward = list(itertools.pairwise(range(len(trips))))
        for known, index in forward + [(later, earlier) for earlier, later in reversed(forward)]:
            self.leads[index] = min(self.leads[index], self.bound(known, self.times[index]))

    def bound(self, index: int, time: float) -> float:
        return self.leads[index] + DRIFT * abs(time - self.times[index])

    def at(self, time: float) -> float:
        index = bisect.bisect(self.times, time)
        return min(self.bound(max(index - 1, 0), time), self.bound(min(index, len(self.times) - 1), time))


class Clocks:
    def __init__(self, beacons: list[Beacon]) -> None:
        trips = collections.defaultdict(list)
        for sent, received in beacons:
            trips[sent.clock, received.clock].append((sent.time, received.time))
        self.leads = {pair: Lead(times) for pair, times in trips.items()}
        if any(self.precedes(received, sent) for sent, received in beacons):
            raise ValueError("a recorder's clock has jumped, so calls can't be ordered")

    def latest(self, moment: Moment, clock: str) -> float:
        """The most that the clock can have shown at that moment."""
        if moment.clock == clock:
            return moment.time
        lead = self.leads.get((moment.clock, clock))
        return moment.time + lead.at(moment.time) if lead else math.inf

    def precedes(self, first: Moment, second: Moment) -> bool:
        """True only if it is certain."""
        return self.latest(first, second.clock) < second.time

    def doubt(self, moment: Moment, clock: str) -> float:
        """The width of the span in which that moment lies on the other clock."""
        return self.latest(Moment(clock, self.latest(moment, clock)), moment.clock) - moment.time


class Frontier:
    """The highest number that anyone had learned before a given moment."""

    def __init__(self, clocks: Clocks, learned: Iterable[tuple[Moment, int]]) -> None:
        self.clocks = clocks
        self.rises: list[tuple[Moment, int]] = []
        self.views: dict[str, tuple[list[float], list[int]]] = {}
        highest: dict[str, int] = collections.defaultdict(int)
        for moment, number in sorted(learned):
            if number > highest[moment.clock]:
                highest[moment.clock] = number
                self.rises.append((moment, number))

    def before(self, moment: Moment) -> int:
        if moment.clock not in self.views:
            rises = sorted((self.clocks.latest(when, moment.clock), number) for when, number in self.rises)
            numbers = itertools.accumulate((number for _, number in rises), max, initial=0)
            self.views[moment.clock] = [time for time, _ in rises], list(numbers)
        times, highest = self.views[moment.clock]
        return highest[bisect.bisect_left(times, moment.time)]
