"""Tells when a workflow's tasks can go no further, which asyncio has no call for.

Whatever makes a task go on is a callback that its loop's `call_soon` gets, with the task's context
variables. So `call_soon` is wrapped, and a workflow's callbacks go to a queue of its own. All other
callbacks pass through. journal/workflow-replay.md has the alternatives.
"""

import asyncio
import contextvars
import sys
import weakref
from collections.abc import Callable
from functools import partial
from itertools import chain, count
from typing import Any

from ._branches import Branches, Task
from ._spared import Spared

# Other callbacks of the loop get to run after so many rounds.
_MAX_ROUNDS = 1000
# Code that polls never comes to rest. That shows at once if it only yields, as with `sleep(0)`.
_TAKES_UNTIL_POLLING = 100
_TAKES_UNTIL_ENDLESS = 1000

_turns: contextvars.ContextVar["Turns | None"] = contextvars.ContextVar("metalog.turns", default=None)
# On a loop whose `call_soon` is wrapped. Each copy of the SDK wraps it for itself.
_MARK = f"_metalog_turns_{id(_turns)}"
_Callback = tuple[asyncio.Handle, contextvars.Context, Callable[..., object], tuple[Any, ...]]


class Turns:
    def __init__(
        self, wake: Callable[[], None], branches: Branches, holds_group_back: Callable[[object], bool]
    ) -> None:
        """`wake` is called when there is something for `take`. While `holds_group_back` says so, a TaskGroup
        doesn't hear of a task's failure, or cancel its tasks for its body's, until `release`."""
        self._holds_group_back = holds_group_back
        self._held: dict[Any, list[_Callback]] = {}  # By a weak reference to the group, or a `Spared`.
        self._loop = asyncio.get_running_loop()
        self._wake: Callable[[], None] | None = wake
        self._queue: list[_Callback] = []
        self._births: weakref.WeakKeyDictionary[asyncio.TaskGroup, int] = weakref.WeakKeyDictionary()
        self._numbers = count(1)
        self._restless_takes = 0
        self._only_yielded = False
        self.branches = branches
        if not hasattr(self._loop, _MARK):
            self._loop.call_soon = _routed(self._loop)  # type: ignore[assignment]
            self._loop.create_task = _followed(self._loop)  # type: ignore[assignment]
            setattr(self._loop, _MARK, True)

    def inside(self) -> contextvars.Context:
        """The context for a task that takes turns, as do the tasks that it starts."""
        variables = contextvars.copy_context()
        variables.run(_turns.set, self)
        return variables

    @staticmethod
    def outside(variables: contextvars.Context) -> contextvars.Context:
        variables.run(_turns.set, None)
        return variables

    def take(self) -> bool:
        """Runs the tasks until all of them wait, and says if they do. No task may be running."""
        rounds, self._only_yielded, self.branches.outer_exception = 0, True, sys.exception()
        while self._queue and rounds < _MAX_ROUNDS:
            rounds += 1
            queue, self._queue = self._queue, []
            for callback in queue:
                self._only_yielded &= not callback[-1]
                if (group := _group_told_of_failure(*callback[2:])) and self._holds_group_back(group):
                    self._held.setdefault(group, []).append(callback)
                else:
                    self._call(*callback)
        self._restless_takes = self._restless_takes + 1 if self._queue else 0
        return not self._queue

    def watch(self, group: asyncio.TaskGroup) -> None:
        """A group whose body fails cancels its tasks at once, by this method. It has no public hook."""
        abort: Any = getattr(asyncio.TaskGroup, "_abort", None)
        if not abort or "_abort" in vars(group):
            return
        alive = weakref.ref(group)
        self.branches.enter(alive)
        self._births[group] = next(self._numbers)

        def abort_or_hold() -> None:
            now = partial(self._abort, abort, alive())
            if self._wake and isinstance(sys.exception(), Exception) and self._holds_group_back(alive):
                variables = contextvars.copy_context()
                handle = asyncio.Handle(now, (), self._loop, variables)
                self._held.setdefault(alive, []).append((handle, variables, now, ()))
            else:
                now()

        vars(group)["_abort"] = abort_or_hold

    def _abort(self, abort: Callable[[Any], None], group: Any) -> None:
        """asyncio cancels in the order of a set, which might decide who gets a lock."""
        if not self.spares_any():
            return abort(group)
        group._aborting = True
        for task in sorted(group._tasks, key=lambda it: self.branches.of(it).number):
            if not task.done():
                task.cancel()

    def held_groups(self) -> set[object]:
        return set(self._held)

    def next_to_release(self, is_due: Callable[[object], bool]) -> object:
        """The youngest, if any. Its handler may begin a compensation, which the outer ones must await."""
        return next(filter(is_due, sorted(self._held, key=self._urgency, reverse=True)), None)

    def release(self, group: Any, spares_handlers: Callable[[object], bool]) -> None:
        if isinstance(group, Spared):
            return self._reduce(group)
        orphans = []
        if spares_handlers(group):
            self._held[spared := Spared(group(), self._births, self.branches)] = []
            for task in self._to_spare(group):
                spared.add(task)
            orphans = self.branches.orphans(group)
        for callback in self._held.pop(group):
            self._call(*callback)
        for task in orphans:
            task.cancel()

    def spares_any(self) -> bool:
        return any(isinstance(it, Spared) for it in self._held)

    def spares_needlessly(self, spared: Spared) -> bool:
        """Whether one of its tasks is no longer blocked. It may hold what the others wait for."""
        return not spared.tasks() <= spared.exiting().union(self._to_spare(spared))

    def _reduce(self, spared: Spared) -> None:
        """Those that are no longer blocked go first, then the blocked ones, and then the rest."""
        tasks, exiting = spared.tasks(), spared.exiting()
        choices = (exiting.union(self._to_spare(spared)) & tasks, exiting)
        kept: set[Task] = next((it for it in choices if it != tasks), set())
        if not kept:
            del self._held[spared]
        spared.cancel_all_but(kept)

    def _to_spare(self, group: Any) -> dict[Task, None]:
        """An inner group that has failed may yet raise its error to a handler."""
        tasks = self.branches.to_spare(group)
        for inner in self._held if tasks else ():
            is_inner = isinstance(inner, Spared) and inner.birth > self._births.get(group(), 0)
            if is_inner and (body := inner()._parent_task):
                tasks += self.branches.awaiting(body, group)
        return dict.fromkeys(tasks)

    def _urgency(self, group: Any) -> tuple[bool, int, bool]:
        """A blocked handler is given up last, since another group may yet cancel the holder."""
        is_spared = isinstance(group, Spared)
        gives_up = is_spared and self.branches.is_handler_blocked(group) and not self.spares_needlessly(group)
        return not gives_up, self._births.get(group(), 0), is_spared

    def is_polling(self) -> bool:
        """Whether the tasks seem to spin until an operation ends, and not just to take a long turn."""
        return self._only_yielded or self._restless_takes >= _TAKES_UNTIL_POLLING

    def seems_endless(self) -> bool:
        return self._restless_takes >= _TAKES_UNTIL_ENDLESS

    def close(self) -> None:
        """From now on the loop runs the tasks."""
        self._wake = None
        for group in self._held:
            if isinstance(group, Spared):
                group.cancel_all_but()
        for callback in chain(*self._held.values(), self._queue):
            self._loop.call_soon(self._call, *callback)
        self._held, self._queue = {}, []

    def _call(
        self,
        handle: asyncio.Handle,
        variables: contextvars.Context,
        callback: Callable[..., object],
        arguments: tuple[Any, ...],
    ) -> None:
        try:
            if not handle.cancelled():
                variables.run(callback, *arguments)
        except Exception as error:
            self._loop.call_exception_handler({"message": f"Exception in {handle}", "exception": error})


def _group_told_of_failure(callback: Callable[..., object], arguments: tuple[Any, ...]) -> object:
    group = getattr(callback, "__self__", None)
    if not isinstance(group, asyncio.TaskGroup) or arguments[0].cancelled():
        return None
    return None if arguments[0].exception() is None else weakref.ref(group)


def _followed(loop: asyncio.AbstractEventLoop) -> Callable[..., asyncio.Task[Any]]:
    """An eager task's first step doesn't pass through `call_soon`."""
    loops_own = loop.create_task

    def create_task(*arguments: Any, **options: Any) -> asyncio.Task[Any]:
        turns = _turns.get()
        if turns is None or turns._wake is None:
            return loops_own(*arguments, **options)
        group = None
        if (caller := sys._getframe(1)).f_code is asyncio.TaskGroup.create_task.__code__:
            turns.watch(group := caller.f_locals["self"])
        with turns.branches.starting(group and weakref.ref(group)):
            turns.branches.add(task := loops_own(*arguments, **options))
        return task

    return create_task


def _routed(loop: asyncio.AbstractEventLoop) -> Callable[..., asyncio.Handle]:
    """Every callback of the loop passes through this, and a closure is the cheapest thing to call."""
    loops_own = loop.call_soon

    def call_soon(
        callback: Callable[..., object], *arguments: Any, context: contextvars.Context | None = None
    ) -> asyncio.Handle:
        turns = _turns.get() if context is None else context.get(_turns)
        if turns is None or turns._wake is None:
            return loops_own(callback, *arguments, context=context)
        # Only a task's first step, or a yield, has no arguments.
        if not arguments and isinstance(task := getattr(callback, "__self__", None), asyncio.Task):
            turns.branches.add(task)
        variables = contextvars.copy_context() if context is None else context
        handle = asyncio.Handle(callback, arguments, loop, variables)
        turns._queue.append((handle, variables, callback, arguments))
        turns._wake()
        return handle

    return call_soon
