"""A failed TaskGroup may have to cancel the task that holds what one of its handlers waits for.

So it cancels its tasks as usual, but such handlers get their cancel later. Until then they are held like a
failed group of their own.
"""

import asyncio
import sys
import weakref
from collections.abc import Container
from functools import partial
from typing import Any

from ._branches import Branches, Task


class Spared:
    """It stands among its branches' groups, so it can be called as their weak references can."""

    def __init__(self, group: asyncio.TaskGroup, birth: int, branches: Branches) -> None:
        self.birth = birth
        self._group = group
        self._branches = branches
        # Each task's postponed cancels. One that a group gives its own body names that group.
        self._owed: dict[Task, list[Any]] = {}
        self._shielded: set[Task] = set()
        self._starters: set[Task] = set()  # They may await a handler, but get their cancel at once.

    def __call__(self) -> asyncio.TaskGroup:
        return self._group

    def add(self, task: Task, is_shielded: bool) -> None:
        branch = self._branches.of(task)
        branch.groups |= {self}
        self._owed[task] = []
        if not is_shielded:
            self._starters.add(task)
        elif not isinstance(task.cancel, partial):  # Or else another group has spared it.
            self._shielded.add(task)
            task.cancel = partial(self._postpone, task)  # type: ignore[method-assign]
            for alive in branch.groups:
                if isinstance(alive, weakref.ref) and (group := alive()):
                    vars(group)["create_task"] = partial(Spared._create_task, alive, self._branches)

    def tasks(self) -> set[Task]:
        return {it for it in self._owed if not it.done()}

    def cancel_all_but(self, kept: Container[Task] = ()) -> None:
        has_failed = any(it.done() and not it.cancelled() and it.exception() for it in self._shielded)
        dismissed = {it: self._owed.pop(it) for it in list(self._owed) if it not in kept}
        for task in dismissed:
            self._branches.of(task).groups -= {self}
            if task in self._shielded:
                del task.cancel
        for task, owed in dismissed.items():
            if has_failed and task in self._starters and task.cancelling():
                owed.append(_own_group(task, self._group))  # It may have got that error in place of a cancel.
            for group in owed:
                if not (group and group._exiting):  # Or it might hit the code after that group.
                    task.cancel()

    def _postpone(self, task: Task, msg: Any = None) -> bool:
        """False makes a task that awaits this one keep its own cancel."""
        if self in self._branches.running().groups and asyncio.current_task() not in self._starters:
            return asyncio.Task.cancel(task, msg)  # A handler may drop the loser of its own race.
        self._owed[task].append(_own_group(task, sys._getframe(1).f_locals.get("self")))
        return False

    @staticmethod
    def _create_task(alive: Any, branches: Branches, *arguments: Any, **options: Any) -> Task:
        """A spared handler can't know that its group is shutting down, so it may still add tasks."""
        group, create = alive(), asyncio.TaskGroup.create_task
        spared = [it for it in branches.running().groups if isinstance(it, Spared) and it._owed]
        if not (spared and group._aborting):
            return create(group, *arguments, **options)
        group._aborting = False
        try:
            task = create(group, *arguments, **options)
        finally:
            group._aborting = True
        youngest = max(spared, key=lambda it: it.birth)
        youngest.add(task, is_shielded=True)
        youngest._owed[task].append(None)
        return task


def _own_group(task: Task, caller: object) -> object:
    return caller if isinstance(caller, asyncio.TaskGroup) and vars(caller)["_parent_task"] is task else None
