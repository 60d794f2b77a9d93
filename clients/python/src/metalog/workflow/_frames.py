"""What a task's frames show: where it is, what it awaits, and which locks it holds."""

import asyncio
import gc
import inspect
from collections.abc import Iterator
from itertools import pairwise
from types import AsyncGeneratorType, FrameType, MethodType
from typing import Any

_ACQUIRES = (asyncio.Semaphore.acquire.__code__, asyncio.Lock.acquire.__code__)
_PRIMITIVES = (asyncio.Lock.__module__, asyncio.Queue.__module__)
_EXIT: object = asyncio.Lock.__aexit__  # A semaphore has the same.


def running_frames() -> Iterator[FrameType]:
    """Those of the running task, up to its outermost coroutine."""
    task = asyncio.current_task()
    outermost = getattr(task.get_coro(), "cr_frame", None) if task else None
    frame = inspect.currentframe() if outermost else None
    while frame:
        yield frame
        frame = None if frame is outermost else frame.f_back


def frames_of(task: asyncio.Task[Any]) -> list[FrameType]:
    """Those of a task that is waiting, the outermost first."""
    return [frame for _, frame in _coroutines_of(task)]


def locks_of(task: asyncio.Task[Any]) -> list[object]:
    """The locks and semaphores that a waiting task holds by `async with`, which keeps their `__aexit__`."""
    locks: list[object] = []
    for coroutine, frame in _coroutines_of(task):
        for it, following in pairwise([*gc.get_referents(coroutine), None]):
            if it is _EXIT:  # From Python 3.14 on, it isn't bound.
                locks.append(following)
            elif isinstance(it, MethodType) and it.__func__ is _EXIT:
                locks.append(it.__self__)
        if frame.f_code is asyncio.Lock.__aenter__.__code__:
            return locks[:-1]  # It is still waiting for the last.
    return locks


def awaited_lock(frame: FrameType) -> object:
    """The lock or semaphore that this frame is queued for, unless its turn has just come."""
    names = frame.f_locals if is_acquiring(frame) else {}
    return names["self"] if "fut" in names and not names["fut"].done() else None


def is_acquiring(frame: FrameType) -> bool:
    return frame.f_code in _ACQUIRES


def awaits_primitive(frames: list[FrameType]) -> bool:
    return bool(frames) and frames[-1].f_globals.get("__name__") in _PRIMITIVES


def awaits_context(frames: list[FrameType]) -> bool:
    return bool(frames) and frames[-1].f_globals.get("__package__") == __package__


def has_yet_to_start(task: asyncio.Task[Any]) -> bool:
    coroutine = task.get_coro()
    return inspect.iscoroutine(coroutine) and inspect.getcoroutinestate(coroutine) == inspect.CORO_CREATED


def awaited_group(task: asyncio.Task[Any]) -> Any:
    """The TaskGroup at whose end it waits, if any."""
    frames = frames_of(task)
    is_exiting = frames and frames[-1].f_globals.get("__name__") == asyncio.TaskGroup.__module__
    return frames[-1].f_locals["self"] if is_exiting else None


def awaits_task(task: asyncio.Task[Any], other: asyncio.Task[Any]) -> bool:
    """Directly, or at the end of its group."""
    group = awaited_group(task)
    return other in group._tasks if group else getattr(task, "_fut_waiter", None) is other


def is_orphan(task: asyncio.Task[Any]) -> bool:
    """Whether its `gather` has failed. That passes no cancel on, and only its callback knows it."""
    callbacks = (it for it, _ in getattr(task, "_callbacks", None) or () if inspect.isfunction(it))
    gathers = (it for it in callbacks if it.__qualname__.startswith("gather."))
    futures = (inspect.getclosurevars(it).nonlocals.get("outer") for it in gathers)
    return any(asyncio.isfuture(it) and it.done() for it in futures)


def _coroutines_of(task: asyncio.Task[Any]) -> Iterator[tuple[Any, FrameType]]:
    awaited: Any = None if task.done() else task.get_coro()
    while awaited:
        if hasattr(awaited, "cr_await"):
            coroutine, frame, awaited = awaited, awaited.cr_frame, awaited.cr_await
        else:
            # What awaits an async generator, as `asynccontextmanager` does, has no attribute for that.
            generators = (it for it in gc.get_referents(awaited) if isinstance(it, AsyncGeneratorType))
            coroutine, frame, awaited = next(
                ((it, it.ag_frame, it.ag_await) for it in generators), (None,) * 3
            )
        if frame:
            yield coroutine, frame
