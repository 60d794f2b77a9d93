"""asyncio can't cancel an executor's work. So a dropped step's call may go on, and still needs its place."""

import asyncio
import contextvars
from collections.abc import Callable
from concurrent.futures import Executor, Future
from typing import Any

# Within a call that has a place under a limit: where to note the work that it no longer awaits.
left_work: contextvars.ContextVar[list[Future[Any]] | None] = contextvars.ContextVar(
    "metalog.left_work", default=None
)


def noting_left_work(loop: asyncio.AbstractEventLoop) -> Callable[..., asyncio.Future[Any]]:
    """Stands in for the loop's `run_in_executor`, which `to_thread` uses."""
    loops_own = loop.run_in_executor

    def run_in_executor(
        executor: Executor | None, func: Callable[..., Any], *args: Any
    ) -> asyncio.Future[Any]:
        if (noted := left_work.get()) is None:
            return loops_own(executor, func, *args)
        left = noted
        if executor is None:  # The loop doesn't give out its own, or that one's futures.
            work: Future[Any] = Future()
            awaited = loops_own(None, _do_as, work, func, *args)
        else:
            awaited = asyncio.wrap_future(work := executor.submit(func, *args), loop=loop)

        def note(_: object) -> None:
            if awaited.cancelled() and not work.cancel():
                left.append(work)

        awaited.add_done_callback(note)
        return awaited

    return run_in_executor


def _do_as(work: Future[None], func: Callable[..., Any], *args: Any) -> Any:
    if not work.set_running_or_notify_cancel():
        return None
    try:
        return func(*args)
    finally:
        work.set_result(None)
