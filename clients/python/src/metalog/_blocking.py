"""Drives a session on the calling thread, with poll."""

import select
import time
from collections.abc import Iterable
from typing import Any

from ._driver import FLUSH_EVERY, Driver
from ._settings import Settings
from .errors import MetalogError, client_closed
from .request import Request, tail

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
        self._submitted = 0
        self.stopping = False  # Another thread may set this.

    def run(self, requests: Iterable[Request[Any]]) -> list[Any]:
        slots = []
        undated = []
        for request in requests:
            slots.append(_Slot(self))
            if request.body_at:
                undated.append((request, slots[-1]))
            else:
                self._submit(request, slots[-1])
        if undated:
            self._submit_dated(undated)
        self._wake()
        while self.unanswered:
            self._turn()
        return [slot.value for slot in slots]

    def _submit_dated(self, undated: list[tuple[Request[Any], _Slot]]) -> None:
        """One read of the tail dates them all."""
        (date,) = self.run([tail(timeout=undated[0][0].timeout)])
        for request, slot in undated:
            try:
                if isinstance(date, MetalogError):
                    raise date
                request.set_date(date)
            except MetalogError as error:
                slot.value = error.with_traceback(None)
            else:
                self._submit(request, slot)

    def _submit(self, request: Request[Any], slot: _Slot) -> None:
        self._wake_for_call()
        while self.unanswered >= _WINDOW or (self.unanswered and not self._session.has_room()):
            self._turn()
        self.unanswered += 1
        self._session.submit(request, slot)
        self._submitted += 1
        if self._submitted % FLUSH_EVERY == 0:
            self._flush()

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
