"""Drives a session on the calling thread, with poll."""

import select
import time
from collections.abc import Iterable
from typing import Any

from ._driver import FLUSH_EVERY, Driver
from ._settings import Settings
from .errors import MetalogError, client_closed
from .request import Request

_WINDOW = 1024  # How many of one `gather`'s requests are in flight.
_LONGEST_SLEEP_SECONDS = 0.5


class _Slot:
    """One request's result or error."""

    __slots__ = ("_driver", "value")

    def __init__(self, driver: "BlockingDriver") -> None:
        self._driver = driver
        self.value: Any = None

    def done(self) -> bool:
        return False

    def set_result(self, result: Any) -> None:
        self.value = result
        self._driver.unanswered -= 1

    def set_exception(self, error: MetalogError) -> None:
        self.set_result(error)


class BlockingDriver(Driver):
    """For one thread at a time. After an exception it can only be closed."""

    def __init__(self, settings: Settings) -> None:
        super().__init__(settings)
        self.unanswered = 0
        self.stopping = False  # Another thread may set this.

    def run(self, requests: Iterable[Request[Any]]) -> list[Any]:
        session = self._session
        slots = []
        for request in requests:
            self._wake_for_call()
            while self.unanswered >= _WINDOW or (self.unanswered and not session.has_room()):
                self._turn()
            slots.append(_Slot(self))
            self.unanswered += 1
            session.submit(request, slots[-1])
            if len(slots) % FLUSH_EVERY == 0:
                self._flush()
        self._wake()
        while self.unanswered:
            self._turn()
        return [slot.value for slot in slots]

    def _turn(self) -> None:
        session = self._session
        if self.stopping:
            session.close(client_closed())
            return
        unanswered = self.unanswered
        self._flush()
        if self.unanswered < unanswered:
            return
        poller = select.poll()
        for descriptor, events in self._events().items():
            poller.register(descriptor, events)
        seconds = session.clock.real_time_of(session.alarm) - time.monotonic()
        poller.poll(min(max(seconds, 0), _LONGEST_SLEEP_SECONDS) * 1000)
        self._wake()
        self._advance()
        if session.clock.now >= session.alarm:
            session.tick()
