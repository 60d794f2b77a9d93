"""What asyncio's tasks show of a workflow's branches: which compensate, and which a cancel hasn't reached."""

import asyncio
import contextlib
import dataclasses
import sys
import weakref
from collections.abc import Iterator, Set
from itertools import chain
from types import FrameType
from typing import Any

from ._frames import (
    awaited_lock,
    awaits_context,
    awaits_primitive,
    frames_of,
    is_acquiring,
    locks_of,
    running_frames,
)
from ._handlers import is_cleaning_up, is_handling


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


class Branches:
    def __init__(self) -> None:
        self.outer_exception = sys.exception()  # It is not the workflow's.
        self._branches: weakref.WeakKeyDictionary[asyncio.Task[Any], Branch] = weakref.WeakKeyDictionary()
        self._starting: list[Branch] = []
        self._count = 0

    @contextlib.contextmanager
    def starting(self, group: object) -> Iterator[None]:
        """An eager task takes its first step within this, before anything else has seen it."""
        self._starting.append(branch := self._inherited())
        branch.groups |= {group} - {None}
        try:
            yield
        finally:
            self._starting.pop()

    def enter(self, group: object) -> None:
        """The running task is its body. A group that has been left holds nothing back, so it may linger."""
        branch = self.running()
        branch.groups = frozenset(it for it in branch.groups if it()) | {group}

    def add(self, task: asyncio.Task[Any]) -> None:
        if task not in self._branches:
            self._count += 1
            self._branches[task] = self._starting[-1] if self._starting else self._inherited()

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
        waiting for a failed group to stop it."""
        frames: Iterator[FrameType] = running_frames()
        branch: Branch | None = self.running()
        while branch and branch.cleaner and failed_groups.isdisjoint(branch.groups):
            frames = chain(frames, reversed(frames_of(branch.cleaner)))
            branch = self._branches.get(branch.cleaner)
        return is_cleaning_up(frames)

    def is_handler_blocked(self, group: object) -> bool:
        """Whether a task that handles an exception is waiting for a lock, a queue or the like. Any, or one of
        this group."""
        return any(self._blocked_handlers(group))

    def blocks_itself(self, group: object) -> bool:
        """Whether no branch outside can help its blocked handlers: each awaits a lock that only the group's
        own tasks hold, and those await the context. A semaphore may have other holders that don't show."""
        helpless: dict[object, bool] = {}
        for task, branch in self._branches.items():
            for lock in locks_of(task):
                is_helpless = group in branch.groups and awaits_context(frames_of(task))
                helpless[lock] = is_helpless and isinstance(lock, asyncio.Lock)
        return all(helpless.get(awaited_lock(it)) for it in self._blocked_handlers(group))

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

    def _blocked_handlers(self, group: object) -> Iterator[FrameType]:
        """The innermost frame of each."""
        for task, branch in self._branches.items():
            frames = frames_of(task) if group is None or group in branch.groups else []
            if awaits_primitive(frames) and (branch.is_handler or any(map(is_handling, frames))):
                yield frames[-1]

    def _inherited(self) -> Branch:
        starter = self.running()
        # Only a queued starter is kept, or a task that starts its successor would keep them all.
        kept = starter if starter.is_queued or starter.is_idle else None
        is_handler = self.is_in_handler()
        task = asyncio.current_task()
        is_own = bool(self._starting) or (task is not None and task in self._branches)  # Not its caller.
        cleaner = task if is_own and not is_handler and self.is_in_finally() else None
        return Branch(kept, is_handler, starter.is_queued, starter.is_idle, starter.groups, cleaner)
