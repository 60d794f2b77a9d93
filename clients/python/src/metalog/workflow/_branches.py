"""What asyncio's tasks show of a workflow's branches: which compensate, and which a cancel hasn't reached."""

import asyncio
import contextlib
import dataclasses
import gc
import inspect
import sys
import weakref
from collections.abc import Iterator
from types import AsyncGeneratorType, FrameType
from typing import Any

from ._handlers import is_handling

_ACQUIRES = (asyncio.Semaphore.acquire.__code__, asyncio.Lock.acquire.__code__)
_PRIMITIVES = (asyncio.Lock.__module__, asyncio.Queue.__module__)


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
        return self._count > 1 and any(map(is_handling, _running_frames()))  # Another may have failed it.

    def is_handler_blocked(self, group: object) -> bool:
        """Whether a task that handles an exception is waiting for a lock, a queue or the like. Any, or one of
        this group."""
        for task, branch in self._branches.items():
            frames = _frames_of(task) if group is None or group in branch.groups else []
            if _awaits_primitive(frames) and (branch.is_handler or any(map(is_handling, frames))):
                return True
        return False

    def note_queued(self) -> None:
        """The workflow is about to be given its cancel, which these tasks have no operation to get."""
        for task, branch in self._branches.items():
            frames = _frames_of(task)
            branch.is_queued = any(it.f_code in _ACQUIRES for it in frames)
            branch.is_idle = _awaits_primitive(frames)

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

    def _inherited(self) -> Branch:
        starter = self.running()
        # Only a queued starter is kept, or a task that starts its successor would keep them all.
        kept = starter if starter.is_queued or starter.is_idle else None
        return Branch(kept, self.is_in_handler(), starter.is_queued, starter.is_idle, starter.groups)


def _running_frames() -> Iterator[FrameType]:
    """Those of the running task, up to its outermost coroutine."""
    task = asyncio.current_task()
    outermost = getattr(task.get_coro(), "cr_frame", None) if task else None
    frame = inspect.currentframe() if outermost else None
    while frame:
        yield frame
        frame = None if frame is outermost else frame.f_back


def _frames_of(task: asyncio.Task[Any]) -> list[FrameType]:
    """Those of a task that is waiting, the outermost first."""
    frames = []
    awaited: Any = None if task.done() else task.get_coro()
    while awaited:
        if hasattr(awaited, "cr_await"):
            frame, awaited = awaited.cr_frame, awaited.cr_await
        else:
            # What awaits an async generator, as `asynccontextmanager` does, has no attribute for that.
            generators = (it for it in gc.get_referents(awaited) if isinstance(it, AsyncGeneratorType))
            frame, awaited = next(((it.ag_frame, it.ag_await) for it in generators), (None, None))
        frames += [frame] if frame else []
    return frames


def _awaits_primitive(frames: list[FrameType]) -> bool:
    return bool(frames) and frames[-1].f_globals.get("__name__") in _PRIMITIVES
