"""What asyncio's tasks show of a workflow's branches: which compensate, and which a cancel hasn't reached."""

import asyncio
import gc
import sys
import weakref
from types import AsyncGeneratorType, FrameType
from typing import Any

_ACQUIRES = (asyncio.Semaphore.acquire.__code__, asyncio.Lock.acquire.__code__)


class Branches:
    """A task inherits both from the one that starts it."""

    def __init__(self) -> None:
        self.outer_exception = sys.exception()  # It is not the workflow's.
        self._tasks: weakref.WeakSet[asyncio.Task[Any]] = weakref.WeakSet()
        self._handlers: set[object] = set()
        self._queued: dict[object, object] = {}  # With the task that waited for the lock.
        self._told: set[object] = set()

    def add(self, task: asyncio.Task[Any]) -> None:
        if task in self._tasks:
            return
        self._tasks.add(task)
        if self.is_in_handler():
            self._handlers.add(task)
        elif self.is_queued():
            self._queued[task] = self._queued[asyncio.current_task()]

    def is_in_handler(self) -> bool:
        """Whether the running task handles an exception."""
        if sys.exception() not in (None, self.outer_exception):
            return True
        return bool(self._handlers) and asyncio.current_task() in self._handlers

    def note_queued(self) -> None:
        """The workflow is about to be given its cancel, which these tasks have no operation to get."""
        self._queued = {task: task for task in self._tasks if _awaits_lock(task)}

    def is_queued(self) -> bool:
        """Whether the running task was behind a semaphore or a lock then, and hasn't heard of it since."""
        first = self._queued.get(asyncio.current_task()) if self._queued else None
        return first is not None and first not in self._told

    def note_asked(self) -> None:
        """A queued task that asks for the cancel handles it in what it does next."""
        if self.is_queued():
            self._handlers.add(asyncio.current_task())

    def note_told(self) -> None:
        if self._queued:
            self._told.add(self._queued.get(asyncio.current_task()))


def is_called_by_task_group() -> bool:
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_globals.get("__name__") != asyncio.TaskGroup.__module__:
        frame = frame.f_back
    return frame is not None


def _awaits_lock(task: asyncio.Task[Any]) -> bool:
    awaited: Any = task.get_coro()
    while awaited and getattr(awaited, "cr_code", None) not in _ACQUIRES:
        # What awaits an async generator, as `asynccontextmanager` does, has no attribute for that.
        generators = (it for it in gc.get_referents(awaited) if isinstance(it, AsyncGeneratorType))
        is_coroutine = hasattr(awaited, "cr_await")
        awaited = awaited.cr_await if is_coroutine else next((it.ag_await for it in generators), None)
    return awaited is not None
