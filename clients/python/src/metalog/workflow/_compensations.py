"""Decides which steps go on while branches compensate.

Once the workflow has its result, or while a TaskGroup waits to hear of a failure, an ordinary step is
deferred. It can't just be dropped, since its branch may hold a lock that a handler is waiting for.
"""

from collections.abc import Callable

from ._operations import Operation, Recorded
from ._steps import Step


class Compensations:
    def __init__(self, pending: dict[Operation, int], is_handler_blocked: Callable[[], bool]) -> None:
        """`pending` has the order in which they began."""
        self.gave_cancel = False  # In this round.
        self.holds_group = False
        self._pending = pending
        self._is_handler_blocked = is_handler_blocked
        self._has_result = False
        self._admitted: set[Operation] = set()

    def are_unfinished(self) -> bool:
        """Whether the round may not end yet, or a group cancel its tasks. After a cancel, all work counts."""
        work = self._work()
        if self._has_result:
            go_on = (not self.defers(it) for it in work)
        else:
            go_on = (self.gave_cancel or it.compensates for it in work)
        return any(go_on) or (bool(work) and self._is_handler_blocked())

    def note_result(self, begun_before_turn: int) -> None:
        """The workflow has its result. After a cancel, the steps of earlier turns go on."""
        if self.gave_cancel and not self._has_result:
            self._admitted.update(it for it, number in self._pending.items() if number <= begun_before_turn)
        self._has_result = True

    def defers(self, operation: Operation) -> bool:
        if not (self._has_result or (self.holds_group and not self.gave_cancel)):
            return False
        if not isinstance(operation, Step) or operation.in_step or operation.position():
            return False
        goes_on = operation.compensates or operation.is_refused or operation.follows_cancel
        return not (goes_on or operation in self._admitted)

    def admit_one_of(self, uncalled: list[Step]) -> None:
        """If nothing else is under way, a handler needs a deferred step to end."""
        deferred = [it for it in uncalled if self.defers(it)]
        if deferred and len(deferred) == len(self._work()):
            self._admitted.add(deferred[0])
            deferred[0].is_refused = self.gave_cancel

    def _work(self) -> list[Operation]:
        """A twin of an earlier release may have stopped a compensation."""
        return [it for it in self._pending if isinstance(it, Recorded) and not (it.in_step or it.is_stopped)]
