"""Waits are told apart by counting, so changed code could get another wait's event.

To notice that, an operation that begins alone records the counts that have changed. A step has them in its
own record, a signal in a `counts/` record, and any other operation in a `waits/` record.
"""

from ._code_check import CodeCheck
from ._entries import COUNTS_PREFIX, key_of
from ._errors import HistoryMismatch
from ._operations import Operation, Send, Wait
from ._recorder import Recorder
from ._steps import Step
from ._values import Content


class WaitCounts:
    def __init__(self, recorder: Recorder, code: CodeCheck) -> None:
        self._recorder = recorder
        self._code = code
        self._history = recorder.history
        self._made: dict[str, int] = {}
        self._recorded: dict[str, int] = {}
        self._since_step: dict[str, int] = {}
        self._since_any: dict[str, int] = {}

    def count(self, event: str) -> int:
        """The number of a new wait."""
        number = self._made.get(event, 0) + 1
        while self._history.void_ids and f"wait/{number}/{event}" in self._history.void_ids:
            number += 1
        if number <= self._recorded.get(event, 0):
            raise HistoryMismatch(
                f"{self._history.tag} made wait {number} for {event!r} before a point that it has passed"
            )
        self._made[event] = self._since_step[event] = self._since_any[event] = number
        return number

    def are_due(self) -> bool:
        """Whether the next step that begins alone has counts to record."""
        return bool(self._since_step)

    def record(self, alone: Operation) -> None:
        if isinstance(alone, Step):
            if self._since_step:
                alone.fields["waits"], self._since_step, self._since_any = self._since_step, {}, {}
        elif self._made:
            self._code.reach(self._history.counts_id(alone.id))  # Format 3 gave that to signals too.
            # A wait's own number already says how many there were for its event.
            if len(self._since_any) <= isinstance(alone, Wait):
                return
            if not alone.position():
                taken = self._history.report_taken() if isinstance(alone, Send) else {}
                self._recorder.put(self._id_for(alone), {"waits": self._since_any} | taken)
            elif not self._history.get(self._id_for(alone)):
                return
            self._since_any = {}

    def note_beside(self, operation: Operation) -> None:
        """A run in another language may have begun this branch first, and recorded the counts here."""
        if self._made and not isinstance(operation, Step | Send):
            self._code.reach(self._history.counts_id(operation.id))

    def report_taken(self, send: Send) -> None:
        """A signal that has no counts to record may still pass on one that was taken."""
        if not send.position() and (taken := self._history.report_taken()):
            self._recorder.put(self._id_for(send), taken)

    def check(self, alone: Operation, outcome: Content) -> None:
        """The operation has ended, and no other began meanwhile."""
        if not isinstance(alone, Step):
            entry = self._history.get(self._id_for(alone))
            outcome = entry.content() if entry else {}
        for event, count in outcome.get("waits", {}).items():
            if self._made.get(event, 0) > count:
                raise HistoryMismatch(
                    f"{self._history.tag} made {count} waits for {event!r} up to {alone.id}, "
                    "and now makes more"
                )
            self._recorded[event] = max(self._recorded.get(event, 0), count)

    def _id_for(self, operation: Operation) -> str:
        if isinstance(operation, Send):  # Signals to different workflows may have the same ID.
            return COUNTS_PREFIX + key_of(operation.tag, operation.id)[:16]
        return self._history.counts_id(operation.id)
