"""Decides which steps go on while branches compensate.

Once the workflow has its result, or while a TaskGroup waits to hear of a failure, an ordinary step is
deferred. It can't just be dropped, since its branch may hold a lock that a handler is waiting for.
"""

import math
from collections.abc import Iterator

from ._branches import Branches
from ._operations import Operation, Recorded
from ._steps import Step

# Other branches may free what a held group's handler awaits. They get so many operations for that.
_PATIENCE = 1000


class Compensations:
    def __init__(self, pending: dict[Operation, int], branches: Branches) -> None:
        """`pending` has the order in which they began."""
        self.gave_cancel = False  # In this round.
        self.held_groups: dict[object, int] = {}  # With how many operations had begun before that turn.
        self._pending = pending
        self._pending_in: dict[object, dict[Operation, None]] = {}  # By group, in the same order.
        self._branches = branches
        self._has_result = False
        self._begun_before_result = math.inf
        self._admitted: set[Operation] = set()

    def note_begun(self, operation: Operation) -> None:
        for group in operation.groups:
            self._pending_in.setdefault(group, {})[operation] = None

    def note_ended(self, operation: Operation) -> None:
        for group in operation.groups:
            self._pending_in.get(group, {}).pop(operation, None)
            if not self._pending_in.get(group):
                self._pending_in.pop(group, None)

    def are_unfinished(self, group: object = None) -> bool:
        """Whether the round may not end yet, or this group abort."""
        work = self._work(group)
        if self._has_result:
            go_on: Iterator[bool] = (not self.defers(it) for it in work)
        else:
            go_on = map(_goes_on, work)
        if any(go_on):
            return True
        if not (self._pending and self._branches.is_handler_blocked(group) and any(self._work())):
            return False
        if any(self._work(group)):
            return True
        has_barred = any(map(self._is_barred, self._pending_in.get(group, {})))
        return not (has_barred or self._branches.blocks_itself(group))

    def are_under_way(self, group: object) -> bool:
        return any(map(_goes_on, self._work(group)))

    def is_paused(self, operation: Operation) -> bool:
        """Whether its group is about to drop it."""
        is_held = not self.held_groups.keys().isdisjoint(operation.groups)
        return is_held and not (operation.compensates or operation.in_step)

    def note_result(self, begun_before_turn: int) -> None:
        """The workflow has its result. After a cancel, the steps of earlier turns go on."""
        if self.gave_cancel and not self._has_result:
            self._admitted.update(it for it, number in self._pending.items() if number <= begun_before_turn)
        self._has_result = True
        self._begun_before_result = min(self._begun_before_result, begun_before_turn)

    def defers(self, operation: Operation) -> bool:
        if not (self._has_result or self.is_paused(operation)):
            return False
        if not isinstance(operation, Step) or operation.in_step or operation.position():
            return False
        return not (_goes_on(operation) or operation in self._admitted)

    def admit_one_of(self, uncalled: list[Step], begun: int) -> None:
        """If nothing else is under way that could help it, a handler needs a deferred step to end."""
        deferred = [it for it in uncalled if self.defers(it) and not self._is_barred(it)]
        for group in (None, *self.held_groups) if deferred else ():
            own = [it for it in deferred if group is None or group in it.groups]
            if own and len(own) == len(list(self._work(group))) and self._awaits_no_others(group, begun):
                self._admitted.add(own[0])
                own[0].is_refused = self.gave_cancel
                return

    def _is_barred(self, operation: Operation) -> bool:
        """A marked step that has been deferred from its start frees no lock, so it counts as a wait would. It
        may be called once its group is let go, so there its record mustn't matter."""
        if not (isinstance(operation, Step) and operation.is_marked_cancellable) or _goes_on(operation):
            return False
        number = self._pending[operation]
        if number > self._begun_before_result and self.defers(operation):
            return True
        return any(number > self.held_groups.get(it, math.inf) for it in operation.groups)

    def _awaits_no_others(self, group: object, begun: int) -> bool:
        if group is None:
            return True
        is_overdue = begun - self.held_groups[group] >= _PATIENCE
        return self._branches.is_handler_blocked(group) and (
            is_overdue or self._branches.blocks_itself(group)
        )

    def _work(self, group: object = None) -> Iterator[Operation]:
        """A twin of an earlier release may have stopped a compensation."""
        own = iter(self._pending) if group is None else iter(self._pending_in.get(group, {}))
        work = (it for it in own if isinstance(it, Recorded) or it.compensates)
        return (it for it in work if not (it.in_step or it.is_stopped or self._is_barred(it)))


def _goes_on(operation: Operation) -> bool:
    answers_cancel = isinstance(operation, Step) and (operation.is_refused or operation.follows_cancel)
    return operation.compensates or answers_cancel
