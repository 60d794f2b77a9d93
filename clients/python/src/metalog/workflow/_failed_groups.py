"""Tells a TaskGroup's cancel of its own body from any other, by the order of ends and cancels.

When a task of a group fails, asyncio cancels the others, and then the task of the group's body. Up to Python
3.12 it doesn't take that last cancel back if the body was only waiting for them. Put off, it would hit what
follows the group. So it lapses if the body goes on in the turn in which the last of them ends.
"""

import contextvars
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from ._tasks import Branch


class FailedGroups:
    def __init__(self) -> None:
        self.depth = 0  # Of the cancels that tasks are passing on to what they await.
        self._failed: Branch | None = None  # The last task to end in this turn, if it has failed.
        self._cancelled: list[Branch] = []  # Since then.
        self._members: dict[Branch, set[Branch]] = {}  # By body, the tasks that have yet to end.
        self._bodies: dict[Branch, Branch] = {}  # By member.
        self.emptied: dict[
            int, Branch
        ] = {}  # The bodies whose last member has ended in this turn, by context.
        self._resumed: set[Branch] = set()

    def note_cancel(self, branch: "Branch") -> bool:
        """Call it for a cancel that no task has made. True if it is a group's cancel of its body."""
        if not self._failed:
            return False
        if branch in self._failed.lineage():
            return True
        if not self.depth:
            self._cancelled.append(branch)
        return False

    def note_postponed(self, body: "Branch") -> None:
        self._members[body] = set(self._cancelled)
        self._bodies |= dict.fromkeys(self._cancelled, body)
        self._check_if_emptied(body)

    def note_end(self, branch: "Branch") -> None:
        self._failed = branch if not branch.cancelled() and branch.exception() else None
        self._cancelled = []
        if (body := self._bodies.pop(branch, None)) in self._members:
            self._members[body].discard(branch)
            self._check_if_emptied(body)

    def note_run(self, variables: contextvars.Context) -> None:
        if body := self.emptied.pop(id(variables), None):
            self._resumed.add(body)

    def end_turn(self) -> list["Branch"]:
        """Gives the bodies whose cancel lapses."""
        if not (self._failed or self._resumed or self.emptied):
            return []
        resumed, self._resumed, self._failed = self._resumed, set(), None
        self.emptied.clear()
        return list(filter(self.forget, resumed))

    def forget(self, branch: "Branch") -> bool:
        """True if it was a body whose cancel had been put off."""
        return self._members.pop(branch, None) is not None

    def _check_if_emptied(self, body: "Branch") -> None:
        if not self._members[body]:
            self.emptied[id(body.variables)] = body
