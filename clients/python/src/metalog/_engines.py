"""Which engine to use: the first that isn't under suspicion. The others are tried now and then."""

import math
import random
from collections.abc import Callable

from ._connection import Connection, Rotation

# Stateless, so that forked processes don't retry in step, and the program's own seed is left alone.
_jitter = random.SystemRandom()
_MOST_REST_DOUBLINGS = 5


def backoff(first: float, failures: int) -> float:
    longest = min(first * (1 << min(failures, 16)), 0.5)
    return _jitter.uniform(longest / 4, longest)


class Engine:
    def __init__(self, index: int) -> None:
        self.index = index
        self.connection: Connection | None = None
        self.suspect = False
        self.rotation = Rotation()
        self.failures = 0  # Since it last served a call that needs storage.
        self.rest_until = 0.0
        self.served_at = -math.inf
        self.crowded_at = -math.inf

    def is_dialling(self) -> bool:
        connection = self.connection
        return bool(connection and not connection.welcomed and not connection.transport.is_looking_up())

    def has_rested(self, now: float) -> bool:
        return self.suspect and now >= self.rest_until and not (self.connection and self.connection.on_trial)

    def note_served(self, now: float) -> None:
        self.served_at = now
        self.suspect = False
        self.failures = 0

    def has_served_since(self, time: float) -> bool:
        """Then its `overloaded` is of a crowd or a quota, and trials would only add to that."""
        return not self.failures and self.served_at > time

    def pass_trial(self, now: float) -> None:
        self.served_at = now
        self.suspect = False

    def distrust(self, now: float, wasted: float = 0) -> None:
        """An engine that reaches the sequencers and no storage passes its trial, and then wastes another
        call's time. So it rests for a growing multiple of that."""
        self.suspect = True
        multiple = 2 << min(self.failures, _MOST_REST_DOUBLINGS)
        self.rest_until = now + max(backoff(0.02, self.failures), wasted * multiple)
        self.failures += 1


def choose(engines: list[Engine], first: int, now: float, try_out: Callable[[Engine], None]) -> Engine | None:
    """The first trusted engine from `first` on, or else a connected one. Tries suspects that have rested.

    It dials one at a time, or after a restart of all engines every client would shake hands with each.
    """
    suspects = []
    for step in range(len(engines)):
        engine = engines[(first + step) % len(engines)]
        if not engine.suspect:
            return engine
        if engine.has_rested(now) and (engine.connection or not any(map(Engine.is_dialling, engines))):
            try_out(engine)
        if engine.connection:
            suspects.append((not engine.connection.welcomed, step, engine))
    return min(suspects)[2] if suspects else None
