"""Drives a session on the calling thread, with poll."""

import select
import time
from collections.abc import Iterable, Iterator
from typing import Any

from ._driver import FLUSH_EVERY, Driver
from ._settings import Settings
from .errors import MetalogError, client_closed, error_for
from .request import Request, tail

_WINDOW = 1024  # How many of one `gather`'s requests are in flight.
_LONGEST_SLEEP_SECONDS = 0.5


class _Slot:
    """One request's result or error."""

    __slots__ = ("_done", "_driver", "value")

    def __init__(self, driver: "BlockingDriver") -> None:
        self._driver = driver
        self._done = False
        self.value: Any = None

    def done(self) -> bool:
        return self._done

    def set_result(self, result: Any) -> None:
        self._done = True
        self.value = result
        self._driver.unanswered -= 1

    def set_exception(self, error: MetalogError) -> None:
        self.set_result(error)


class BlockingDriver(Driver):
    """For one thread at a time. After an exception it can only be closed."""

    def __init__(self, settings: Settings) -> None:
        super().__init__(settings, _WINDOW)
        self._settings = settings
        self.unanswered = 0
        self._submitted = 0
        self.stopping = False  # Another thread may set this.

    def run(self, requests: Iterable[Request[Any]]) -> list[Any]:
        slots: list[_Slot] = []
        rest = iter(requests)
        while part := self._take_part(rest, has_begun=bool(slots)):
            slots += self._submit_part(part)
        self._wake()
        while self.unanswered:
            self._turn()
        return [slot.value for slot in slots]

    def _take_part(self, requests: Iterator[Request[Any]], has_begun: bool) -> list[Request[Any]]:
        """As many as may be pending. They are all built before any is sent, since building one may fail."""
        part, size_bytes = [], 0
        try:
            for request in requests:
                part.append(request)
                size_bytes += len(request.body)
                if len(part) >= self._settings.max_pending or size_bytes >= self._settings.max_pending_bytes:
                    break
        except MetalogError as error:
            if not has_begun:
                raise
            problem = f"{error.message}, and earlier requests have been sent"
            raise error_for(error.code, problem, "unknown", error.retry, error.seq) from error
        return part

    def _submit_part(self, requests: list[Request[Any]]) -> list[_Slot]:
        """One read of the tail, before anything else, dates all that need it."""
        date, spent = _Slot(self), 0.0
        if undated := next((request for request in requests if request.body_at), None):
            began = self._submit(tail(timeout=undated.timeout), date, 0)
            while not date.done():
                self._turn()
            spent = self._session.clock.now - began
        slots = [_Slot(self) for _ in requests]
        for request, slot in zip(requests, slots, strict=True):
            if not request.body_at:
                self._submit(request, slot, 0)
            elif error := _set_date(request, date.value):
                slot.value = request.failure(error)
            else:
                self._submit(request, slot, spent)
        return slots

    def _submit(self, request: Request[Any], slot: _Slot, spent: float) -> float:
        """Returns when its timeout began."""
        self._wake_for_call()
        while self.unanswered and not (self._session.has_place() and self._session.has_room()):
            self._turn()
        self.unanswered += 1
        self._session.submit(request, slot, spent)
        self._submitted += 1
        if self._submitted % FLUSH_EVERY == 0:
            self._flush()
        return self._session.clock.now

    def _turn(self) -> None:
        session = self._session
        if self.stopping:
            self._start_over(client_closed())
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


def _set_date(request: Request[Any], date: int | MetalogError) -> MetalogError | None:
    if isinstance(date, MetalogError):
        return date
    try:
        request.set_date(date)
    except MetalogError as error:
        return error
    return None
