"""What asyncio's tasks show of a workflow's branches: which compensate, and which a cancel hasn't reached."""

import asyncio
import contextlib
import dataclasses
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator, MutableMapping, Set
from itertools import chain, pairwise, takewhile
from types import FrameType
from typing import Any

from ._frames import (
    awaited_lock,
    awaits_context,
    awaits_primitive,
    awaits_task,
    frames_of,
    has_yet_to_start,
    is_acquiring,
    is_orphan,
    locks_of,
    running_frames,
)
from ._handlers import is_cleaning_up, is_handling

Task = asyncio.Task[Any]


@dataclasses.dataclass
class Branch:
    """A task's. It inherits the flags of the one that starts it."""

    starter: "Branch | None" = None
    is_handler: bool = False
    is_queued: bool = (
        False  # It was behind a semaphore or a lock at the cancel, and hasn't heard of it since.
    )
    is_idle: bool = False  # The same for a queue, an event or a condition.
    groups: frozenset[Any] = frozenset()  # Weak references to the TaskGroups whose task or body it is in.
    cleaner: asyncio.Task[Any] | None = None  # The task that started it, if it did so in a `finally` block.
    parent: weakref.ref[Task] | None = None  # The task that started it.
    owner: object = None  # A weak reference to the TaskGroup whose task it is.
    number: int = 0  # In the order in which they were started.
    spared_by: list[Any] = dataclasses.field(default_factory=list)  # Each `Spared` that postpones its cancel.


class Branches:
    def __init__(self) -> None:
        self.outer_exception = sys.exception()  # It is not the workflow's.
        self._branches: weakref.WeakKeyDictionary[asyncio.Task[Any], Branch] = weakref.WeakKeyDictionary()
        self._starting: list[Branch] = []
        # Each TaskGroup's tasks, with its body and whatever those have started.
        self._members: MutableMapping[Any, MutableMapping[Task, None]] = weakref.WeakKeyDictionary()
        self._groups_in_finally: weakref.WeakSet[Any] = weakref.WeakSet()
        # `cancel_blockers` cancels no task twice, and none that began after its first try, so it ends.
        self._uncancelled: weakref.WeakSet[Task] | None = None
        self._count = 0

    @contextlib.contextmanager
    def starting(self, group: object) -> Iterator[None]:
        """An eager task takes its first step within this, before anything else has seen it."""
        self._starting.append(branch := self._inherited())
        branch.groups |= {group} - {None}
        branch.owner = group
        try:
            yield
        finally:
            self._starting.pop()

    def enter(self, group: Any) -> None:
        """The running task is its body. A group that has been left holds nothing back, so it may linger."""
        branch = self.running()
        branch.groups = frozenset(it for it in branch.groups if it()) | {group}
        if task := asyncio.current_task():
            self._note_member(task, group)
        if self.is_in_finally():
            self._groups_in_finally.add(group())

    def add(self, task: asyncio.Task[Any]) -> None:
        if task not in self._branches:
            self._count += 1
            self._branches[task] = self._starting[-1] if self._starting else self._inherited()
            self._branches[task].number = self._count
            for group in self._branches[task].groups:
                self._note_member(task, group)

    def _note_member(self, task: Task, group: Any) -> None:
        if alive := group():
            self._members.setdefault(alive, weakref.WeakKeyDictionary())[task] = None

    def of(self, task: Task) -> Branch:
        return self._branches.get(task) or Branch()

    def running(self) -> Branch:
        branch = self._branches.get(task) if (task := asyncio.current_task()) else None
        return branch or (self._starting[-1] if self._starting else Branch())

    def is_in_handler(self) -> bool:
        """Whether the running task handles an exception."""
        if sys.exception() not in (None, self.outer_exception) or self.running().is_handler:
            return True
        return self._count > 1 and any(map(is_handling, running_frames()))  # Another may have failed it.

    def is_in_finally(self, failed_groups: Set[object] = frozenset()) -> bool:
        """Whether the running task is, or the one that started it there still is. That one may only be
        waiting for a group that has failed in the block to stop it."""
        frames: Iterator[FrameType] = running_frames()
        branch: Branch | None = self.running()
        while branch and branch.cleaner:
            if any(it in failed_groups and it() in self._groups_in_finally for it in branch.groups):
                break
            frames = chain(frames, reversed(frames_of(branch.cleaner)))
            branch = self._branches.get(branch.cleaner)
        return is_cleaning_up(frames)

    def is_handler_blocked(self, group: object) -> bool:
        """Whether a task that handles an exception is waiting for a lock, a queue or the like. Any, or one of
        this group."""
        return any(self._blocked_handlers(group))

    def is_handler_starting(self, group: object) -> bool:
        """Whether a handler in this group has started a task that has yet to take its first step."""
        return any(self.of(it).is_handler and has_yet_to_start(it) for it in self._tasks_of(group))

    def blocks_itself(self, group: object) -> bool:
        """Whether no branch outside can help its blocked handlers: each awaits a lock that only the group's
        own tasks hold, and those await the context. A semaphore may have other holders that don't show."""
        awaited = self._awaited_locks(group)
        if group is None or not all(isinstance(it, asyncio.Lock) for it in awaited):
            return not awaited
        helpless = (it for it in self._tasks_of(group) if awaits_context(frames_of(it)))
        return awaited.issubset(chain.from_iterable(map(locks_of, helpless)))

    def cancel_blockers(self) -> bool:
        """Cancels the tasks that hold the locks which handlers await, and the ordinary ones that queue for
        them. So it does with their starters, which would go on as if those had succeeded. It cancels all of
        them or none, and says which."""
        handlers = [it for it in self._blocked_handlers(None) if awaited_lock(frames_of(it)[-1])]
        if not handlers:
            return False
        if self._uncancelled is None:
            self._uncancelled = weakref.WeakSet(self._branches)
        awaited = self._awaited_locks(None) - {None}
        tasks = self._with_starters(it for it in self._branches if self._is_blocker(it, awaited))
        if not (self._uncancelled.issuperset(tasks) and tasks.isdisjoint(self._with_starters(handlers))):
            return False
        self._uncancelled -= tasks
        for task in sorted(tasks, key=lambda it: self.of(it).number):
            task.cancel()
        return bool(tasks)

    def _is_blocker(self, task: Task, awaited: set[object]) -> bool:
        if awaited.isdisjoint(map(awaited_lock, frames_of(task))):
            return not awaited.isdisjoint(locks_of(task))
        return not self._handles(task)

    def has_any_to_spare(self, group: Any) -> bool:
        return not getattr(group(), "_aborting", True) and self.is_handler_blocked(group)

    def to_spare(self, group: Any) -> list[Task]:
        """Its blocked handlers, and the handlers that started them, unless a holder's cancel needs theirs."""
        awaited = self._awaited_locks(group)
        holders = {it for it in self._branches if not awaited.isdisjoint(locks_of(it))}
        holders = holders.union(*(self._lineage(it) for it in holders if self.of(it).is_handler))
        tasks = list(self._blocked_handlers(group))
        for handler in tuple(tasks):
            for child, parent in pairwise(takewhile(self._is_in(group), self._lineage(handler))):
                if child in group()._tasks or parent in holders:
                    break
                if self.of(child).is_handler and self._handles(parent):
                    tasks.append(parent)
        return tasks

    def awaiting(self, task: Task, group: Any) -> Iterator[Task]:
        """The task, and those of the group to which its error would pass."""
        if self._is_in(group)(task) and not task.done():
            yield task
        for child, parent in pairwise(takewhile(self._is_in(group), self._lineage(task))):
            if child in group()._tasks or not awaits_task(parent, child) or self._handles(parent):
                return
            yield parent

    def orphans(self, group: Any) -> list[Task]:
        """The ordinary tasks of its failed `gather`s that hold what a handler awaits. It wouldn't cancel
        them by itself."""
        own, awaited = {group()._parent_task, *group()._tasks}, self._awaited_locks(group)
        holders = (it for it in self._tasks_of(group) if not awaited.isdisjoint(locks_of(it)))
        return [it for it in holders if is_orphan(it) and not (it in own or self._handles(it))]

    def awaits_cleanup(self, spared: Any) -> bool:
        """Whether a blocked handler's lock is held by a cancelled task, which awaits the context or has
        started one that does. One that encloses the handler may be waiting for that instead."""
        awaited, is_spared = self._awaited_locks(spared), self._is_in(spared)
        above_handlers = self._with_starters(self._blocked_handlers(spared))
        for task in self._tasks_of(weakref.ref(spared())) if awaited else ():
            if not is_spared(task) and awaits_context(frames_of(task)):
                starters = (it for it in self._lineage(task) if it is task or it not in above_handlers)
                if any(it.cancelling() and not awaited.isdisjoint(locks_of(it)) for it in starters):
                    return True
        return False

    def note_queued(self) -> None:
        """The workflow is about to be given its cancel, which these tasks have no operation to get."""
        for task, branch in self._branches.items():
            frames = frames_of(task)
            branch.is_queued = any(map(is_acquiring, frames))
            branch.is_idle = awaits_primitive(frames)

    def note_asked(self) -> None:
        """A queued task that asks for the cancel handles it in what it does next."""
        branch = self.running()
        branch.is_handler |= branch.is_queued

    def note_told(self) -> None:
        """The tasks that started it hear of it too, but not their others."""
        branch: Branch | None = self.running()
        while branch and (branch.is_queued or branch.is_idle):
            branch.is_queued = branch.is_idle = False
            branch = branch.starter

    def _blocked_handlers(self, group: object) -> Iterator[Task]:
        return (it for it in self._tasks_of(group) if awaits_primitive(frames_of(it)) and self._handles(it))

    def _tasks_of(self, group: Any) -> Iterator[Task]:
        if group is None:
            return iter(self._branches)
        return filter(self._is_in(group), self._members.get(group(), ()))

    def _handles(self, task: Task) -> bool:
        return self.of(task).is_handler or any(map(is_handling, frames_of(task)))

    def _awaited_locks(self, group: object) -> set[object]:
        """None stands for whatever else a handler awaits."""
        return {awaited_lock(frames_of(it)[-1]) for it in self._blocked_handlers(group)}

    def _is_in(self, group: object) -> Callable[[Task], bool]:
        return lambda task: group in self.of(task).groups

    def _with_starters(self, tasks: Iterable[Task]) -> set[Task]:
        return set(chain.from_iterable(map(self._lineage, tasks)))

    def _lineage(self, task: Task | None) -> Iterator[Task]:
        """It ends at a finished task, since only some runs would still have that."""
        while task and task in self._branches and not task.done():
            yield task
            task = parent() if (parent := self.of(task).parent) else None

    def _inherited(self) -> Branch:
        starter = self.running()
        # Only a queued starter is kept, or a task that starts its successor would keep them all.
        kept = starter if starter.is_queued or starter.is_idle else None
        is_handler = self.is_in_handler()
        task = asyncio.current_task()
        is_own = bool(self._starting) or (task is not None and task in self._branches)  # Not its caller.
        cleaner = task if is_own and not is_handler and self.is_in_finally() else None
        parent = weakref.ref(task) if task else None
        return Branch(kept, is_handler, starter.is_queued, starter.is_idle, starter.groups, cleaner, parent)
