"""Gives asyncio's sets the same order in every run of a workflow. Outside workflows it changes nothing.

`asyncio.wait` and `as_completed` keep their arguments in sets, which go by addresses in memory. So a race
between futures that are done would have another winner in each run. A workflow's tasks and futures therefore
hash by their number in the run. Coroutines can't, so `as_completed` gets them in the order given.
"""

import asyncio
import os
from collections.abc import Callable, Iterable
from typing import Any

from ._tasks import Tasks


class SetOrders:
    """Each copy of the SDK has one, which wraps what earlier copies have put in place."""

    def __init__(self, current_tasks: Callable[[], Tasks | None]) -> None:
        names = vars(asyncio.tasks)
        gathering, usual_set = names["_GatheringFuture"], names.get("set", set)
        usual_hash = gathering.__hash__

        def hash_of(future: Any) -> int:
            if not hasattr(future, "_metalog_hash"):
                tasks = current_tasks()
                future._metalog_hash = tasks.hash_of(tasks.next_number()) if tasks else usual_hash(future)
            return int(future._metalog_hash)

        def set_of(items: Iterable[object] = ()) -> Iterable[object]:
            if (tasks := current_tasks()) and not all(map(asyncio.isfuture, items := dict.fromkeys(items))):
                return items if tasks.keeps_order() else sorted(items, key=lambda _: os.urandom(8))
            made: Iterable[object] = usual_set(items)
            return made

        class Future(asyncio.Future[Any]):
            __hash__ = hash_of

        gathering.__hash__, names["set"] = hash_of, set_of
        self._current_tasks, self._future = current_tasks, Future

    def numbering(self, loop: asyncio.AbstractEventLoop) -> Callable[[], asyncio.Future[Any]]:
        """Stands in for the loop's `create_future`, which `shield` uses."""
        loops_own = loop.create_future
        return lambda: self._future(loop=loop) if self._current_tasks() else loops_own()
