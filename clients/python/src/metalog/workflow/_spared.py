"""A failed TaskGroup may have to cancel the task that holds what one of its handlers waits for.

So it cancels its tasks as usual, but such handlers get their cancel later. Until then they are held like a
failed group of their own.
"""

import asyncio
import sys
import weakref
from collections.abc import Container, Mapping
from functools import partial
from typing import Any

from ._branches import Branches, Task
from ._errors import recorded_form
from ._frames import awaited_group, awaits_task


class Spared:
    """It stands among its branches' groups, so it can be called as their weak references can."""

    def __init__(self, group: asyncio.TaskGroup, births: Mapping[Any, int], branches: Branches) -> None:
        self.birth = births.get(group, 0)
        self._group = group
        self._births = births
        self._branches = branches
        # Each task's postponed cancels. One that a group gives its own body names that group.
        self._owed: dict[Task, list[Any]] = {}

    def __call__(self) -> asyncio.TaskGroup:
        return self._group

    def add(self, task: Task) -> None:
        self._owed[task] = []
        branch = self._branches.of(task)
        branch.groups |= {self}
        branch.spared_by.append(self)
        task.cancel = partial(self._cancel_later, task)  # type: ignore[assignment]
        for group in self._groups_of(task):
            vars(group)["create_task"] = partial(self._create_task, weakref.ref(group), self._branches)

    def tasks(self) -> set[Task]:
        return {it for it in self._owed if not it.done()}

    def exiting(self) -> set[Task]:
        """Those at the end of an aborted group. Its errors would swallow a cancel."""
        return {it for it in self.tasks() if (group := awaited_group(it)) and group._aborting}

    def cancel_all_but(self, kept: Container[Task] = ()) -> None:
        for task in [it for it in self._owed if it not in kept]:
            branch = self._branches.of(task)
            branch.groups -= {self}
            branch.spared_by.remove(self)
            if not branch.spared_by:
                del task.cancel
            for group in self._owed.pop(task):
                if not (group and group._exiting):  # Or it might hit the code after that group.
                    asyncio.Task.cancel(task)

    def _cancel_later(self, task: Task, msg: Any = None) -> bool:
        """False makes a task that awaits this one keep its own cancel."""
        latest: Spared = self._branches.of(task).spared_by[-1]
        if asyncio.current_task() in latest._owed:
            return asyncio.Task.cancel(task, msg)  # A handler may drop the loser of its own race.
        caller = sys._getframe(1).f_locals.get("self")
        latest._postpone(task, caller if _is_body(task, caller) else None)
        return False

    def _postpone(self, task: Task, own_group: object) -> None:
        self._owed[task].append(own_group)
        branch = self._branches.of(task)
        starter = branch.parent() if branch.parent else None
        # A group that has failed already may hear of further errors.
        may_fail = own_group or branch.owner == weakref.ref(self._group)
        if not (may_fail or (starter and starter in self._owed and awaits_task(starter, task))):
            task.cancelled = partial(_counts_as_cancelled, task)  # type: ignore[assignment]
        # If the handler is in an inner group's body, then that group's ordinary tasks needn't wait.
        for group in self._groups_of(task):
            is_inner = self._births.get(group, 0) > self.birth and _is_body(task, group)
            ordinary = (it for it in group._tasks if not self._branches.of(it).is_handler)
            if is_inner and not group._aborting and any(ordinary):
                group._abort()

    def _groups_of(self, task: Task) -> list[Any]:
        groups = (it() for it in self._branches.of(task).groups if isinstance(it, weakref.ref))
        return sorted(filter(None, groups), key=lambda it: self._births.get(it, 0))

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
        youngest.add(task)
        youngest._postpone(task, None)
        return task


def _is_body(task: Task, group: object) -> bool:
    return isinstance(group, asyncio.TaskGroup) and vars(group)["_parent_task"] is task


def _counts_as_cancelled(task: Task) -> bool:
    """A `gather` or an inner group would pass the handler's error on in place of the cancel."""
    if asyncio.Task.cancelled(task):
        return True
    error = task.exception() if task.done() else None
    return error is not None and recorded_form(error) is not None
