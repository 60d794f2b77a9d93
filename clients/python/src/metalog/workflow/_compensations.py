"""Decides which steps go on while branches compensate.

Once the workflow has its result, or while a TaskGroup waits to hear of a failure, an ordinary step is
deferred. It can't just be dropped, since its branch may hold a lock that a handler is waiting for.
"""

from collections.abc import Callable, Iterator

from ._operations import Operation, Recorded
from ._steps import Step


class Compensations:
    def __init__(self, pending: dict[Operation, int], is_handler_blocked: Callable[[object], bool]) -> None:
        """`pending` has the order in which they began."""
        self.gave_cancel = False  # In this round.
        self.held_groups: set[object] = set()
        self._pending = pending
        self._is_handler_blocked = is_handler_blocked
        self._has_result = False
        self._admitted: set[Operation] = set()

    def are_unfinished(self, group: object = None) -> bool:
        """Whether the round may not end yet, or this group abort."""
        work = (it for it in self._work() if group is None or group in it.groups)
        if self._has_result:
            go_on: Iterator[bool] = (not self.defers(it) for it in work)
        else:
            go_on = map(_goes_on, work)
        return any(go_on) or (any(self._work()) and self._is_handler_blocked(group))

    def is_paused(self, operation: Operation) -> bool:
        """Whether its group is about to drop it."""
        is_held = not self.held_groups.isdisjoint(operation.groups)
        return is_held and not (operation.compensates or operation.in_step)

    def note_result(self, begun_before_turn: int) -> None:
        """The workflow has its result. After a cancel, the steps of earlier turns go on."""
        if self.gave_cancel and not self._has_result:
            self._admitted.update(it for it, number in self._pending.items() if number <= begun_before_turn)
        self._has_result = True

    def defers(self, operation: Operation) -> bool:
        if not (self._has_result or self.is_paused(operation)):
            return False
        if not isinstance(operation, Step) or operation.in_step or operation.position():
            return False
        return not (_goes_on(operation) or operation in self._admitted)

    def admit_one_of(self, uncalled: list[Step]) -> None:
        """If nothing else is under way, a handler needs a deferred step to end."""
        deferred = [it for it in uncalled if self.defers(it)]
        if deferred and len(deferred) == len(list(self._work())):
            self._admitted.add(deferred[0])
            deferred[0].is_refused = self.gave_cancel

    def _work(self) -> Iterator[Operation]:
        """A twin of an earlier release may have stopped a compensation."""
        work = (it for it in self._pending if isinstance(it, Recorded) or it.compensates)
        return (it for it in work if not (it.in_step or it.is_stopped))


def _goes_on(operation: Operation) -> bool:
    answers_cancel = isinstance(operation, Step) and (operation.is_refused or operation.follows_cancel)
    return operation.compensates or answers_cancel
