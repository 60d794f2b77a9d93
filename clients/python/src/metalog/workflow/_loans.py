"""A loan is a place under a limit that a call has got before asking. clients/handler-protocol.md has more."""

import time
from collections.abc import Sequence
from concurrent.futures import Future
from typing import Any

from ._entries import CALL_PREFIX, FAILURE_PREFIX, SUSPEND_PREFIX, Entry
from ._values import Content

# A late claim costs two appends for nothing, so a run makes none this close to the loans' end.
_MARGIN_MS = 1000


class Loans:
    """Those of one call. A proxy may make that twice, and the first copy to claim a step has them all."""

    def __init__(self, call: Content) -> None:
        loans = call["loans"]
        self.call: object = call.get("call")
        self.are_lost = False  # No further claim may be made under them.
        self.left_work: list[Future[Any]] = []  # What their steps have left running in executors.
        self._left: dict[str, int] = {it["limit"]: it["steps"] for it in loans}  # So many more may be called.
        self._taken: set[str] = set()  # The limits whose place a step has.
        self._runs: set[str] = set()  # The `run` of each of its claims under them.
        self._lent_at: int = call.get("lent_at", 0)
        self.until: int = call.get("lent_until", 0)  # No step is called under a claim with a later time.
        self._ends_at = time.monotonic() + (self.until - call["time"] - _MARGIN_MS) / 1000
        self._running = 0
        self._has_claimed = False
        self._is_contested = False  # Another copy of the call may be using them.

    def offers(self, limit: str) -> bool:
        return not self.are_lost and self._left.get(limit, 0) > 0 and time.monotonic() < self._ends_at

    def take(self, limit: str, run: str) -> bool:
        if not self.offers(limit) or limit in self._taken or self._has_left_work():
            return False
        self._left[limit] -= 1
        self._taken.add(limit)
        self._runs.add(run)
        return True

    def give_up_if_shared(self, limits: Sequence[str | None]) -> None:
        """One place would make steps take turns that could run together."""
        self._left = {limit: steps for limit, steps in self._left.items() if limits.count(limit) < 2}

    def begin_call(self) -> None:
        self._running += 1

    def end_call(self, limit: str) -> None:
        self._running -= 1
        self._taken.discard(limit)

    def note(self, entry: Entry) -> None:
        """Takes the workflow's own records. After a suspension or a failure, the loans may be free."""
        if entry.seq <= self._lent_at:
            return
        self.are_lost |= entry.time > self.until
        if entry.id.startswith((SUSPEND_PREFIX, FAILURE_PREFIX)):
            self.are_lost = True
        elif entry.id == "input":
            self.note_gap(entry.seq)
        elif entry.id.startswith(CALL_PREFIX) and (fields := entry.fields()).get("loan") == self.call:
            if str(fields.get("run")) in self._runs:
                self._has_claimed = True
            else:
                self._is_contested = self.are_lost = True

    def note_gap(self, seq: int) -> None:
        """The run hasn't seen all records before this one."""
        if seq > self._lent_at:
            self._is_contested = self.are_lost = True

    def are_repaid(self, is_done: bool) -> bool:
        """Once the run is over. Its claim, suspension or result keeps any other copy from using them."""
        is_in_use = self._is_contested or self._running > 0 or self._has_left_work()
        return (is_done or self._has_claimed) and not is_in_use

    def _has_left_work(self) -> bool:
        return bool(self.left_work) and not all(it.done() for it in self.left_work)
