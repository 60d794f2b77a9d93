"""A failed TaskGroup may have to cancel the task that holds what one of its handlers waits for.

So it cancels its tasks as usual, but such handlers get their cancel later. Until then they are held like a
failed group of their own.
"""

import asyncio
import sys
import weakref
from collections.abc import Mapping
from functools import partial
from typing import Any

from ._branches import Branches, Task


class Spared:
    """It stands among its branches' groups, so it can be called as their weak references can."""

    def __init__(self, group: asyncio.TaskGroup, births: Mapping[Any, int], branches: Branches) -> None:
        self.birth = births.get(group, 0)
        self._group = group
        self._births = births
        self._branches = branches
        self._members: list[Task] = []
        # Each shielded member's postponed cancels. One that a group gives its own body names that group.
        self._owed: dict[Task, list[Any]] = {}
        self._has_failed = False

    def __call__(self) -> asyncio.TaskGroup:
        return self._group

    def add(self, task: Task, is_shielded: bool) -> None:
        """One without a shield gets its cancel at once, but may be awaiting one with."""
        branch = self._branches.of(task)
        branch.groups |= {self}
        self._members.append(task)
        if is_shielded:
            self._owed[task] = []
            if not branch.shields:
                task.cancel = partial(self._postpone_by_latest, task)  # type: ignore[method-assign]
            branch.shields.append(self)
            for group in self._groups_of(task):
                vars(group)["create_task"] = partial(self._create_task, weakref.ref(group), self._branches)

    def exceeds(self, needed: Mapping[Task, bool]) -> bool:
        """`needed` is as `Branches.to_spare` gives it."""
        members = (it for it in self._members if not it.done())
        return any(it not in needed or (it in self._owed and not needed[it]) for it in members)

    def reduce_to(self, needed: Mapping[Task, bool]) -> None:
        """The others get their cancel."""
        self._has_failed |= any(it.done() and not it.cancelled() and it.exception() for it in self._owed)
        cancels: list[tuple[Task, Any]] = []
        for task in list(self._members):
            branch = self._branches.of(task)
            if task in self._owed and not needed.get(task):
                cancels += [(task, group) for group in self._owed.pop(task)]
                branch.shields.remove(self)
                if not branch.shields:
                    del task.cancel
            elif task not in needed and self._has_failed and task.cancelling():
                # A handler's error may have reached it in place of its cancel.
                cancels.append((task, _own_group(task, self._group)))
            if task not in needed:
                self._members.remove(task)
                branch.groups -= {self}
        for task, group in cancels:
            if not (group and group._exiting):  # Or it might hit the code after that group.
                asyncio.Task.cancel(task)

    def _postpone_by_latest(self, task: Task, msg: Any = None) -> bool:
        """False makes a task that awaits this one keep its own cancel."""
        latest: Spared = self._branches.of(task).shields[-1]
        if asyncio.current_task() in latest._owed:
            return asyncio.Task.cancel(task, msg)  # A handler may drop the loser of its own race.
        latest._postpone(task, _own_group(task, sys._getframe(1).f_locals.get("self")))
        return False

    def _postpone(self, task: Task, own_group: object) -> None:
        """If the handler is in an inner group's body, then that group's ordinary tasks needn't wait."""
        self._owed[task].append(own_group)
        for group in self._groups_of(task):
            is_inner = self._births.get(group, 0) > self.birth and _own_group(task, group)
            if is_inner and not (group._aborting or all(self._branches.of(it).is_handler for it in group._tasks)):
                group._abort()

    def _groups_of(self, task: Task) -> list[Any]:
        groups = (it() for it in self._branches.of(task).groups if isinstance(it, weakref.ref))
        return sorted(filter(None, groups), key=lambda it: self._births.get(it, 0))

    @staticmethod
    def _create_task(alive: Any, branches: Branches, *arguments: Any, **options: Any) -> Task:
        """A spared handler can't know that its group is shutting down, so it may still add tasks."""
        group, create = alive(), asyncio.TaskGroup.create_task
        spared = [it for it in branches.running().groups if isinstance(it, Spared) and it._members]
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
