"""The compensations that steps have registered, which run once the workflow's function has raised."""

import inspect
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

from ._errors import Cancelled, recorded_form
from ._loop_variables import LoopVariables
from ._pauses import Backoff
from ._running_calls import is_running
from ._steps import Done, Step
from ._timer import Timer
from ._values import Content

Undo = Callable[[str, Done], Any]


def undo_name(name: str) -> str:
    return f"$undo {name}"


def undo_failure(name: str, error: Exception) -> Content:
    """The workflow's result, if this undo has failed for good."""
    form = None if isinstance(error, Cancelled) else recorded_form(error)
    return (form or {}) | {"error": f"the step '{name}' has failed: {error}", "step": name}


class DueUndo(NamedTuple):
    name: str
    fn: Callable[[str], Any]
    not_before: Timer | None
    limit: str | None
    backoff: Backoff | None


class _Registered(NamedTuple):
    turn: int
    step: Step
    undo: Undo


class Undos:
    def __init__(self) -> None:
        self._all: list[_Registered] = []
        self._left: list[Step] = []
        self.variables = LoopVariables()

    def __bool__(self) -> bool:
        return bool(self._all or self._left)

    def add(self, turn: int, step: Step, undo: Undo) -> None:
        self._all.append(_Registered(turn, step, undo))

    def give_up(self, unrecorded: list[Step]) -> None:
        """The function goes no further. Its steps that may have been called still get their outcomes."""
        begun = [it for it in unrecorded if it.claims.were_made()]
        self._left = [it for it in begun if it.is_firm() and not (it.claims.has_undo or it.is_undo)]
        uncalled = {it for it in unrecorded if not it.claims.may_lack_a_call()}.difference(begun)
        self._all = [it for it in self._all if it.step not in uncalled]

    def unfinished_steps(self) -> list[Step]:
        """Their calls may still be under way, and must end before the undos."""
        steps = (it.step for it in self._latest_first())
        return self._left + [it for it in steps if it.is_abandoned or not it.position()]

    def due(self) -> list[DueUndo]:
        """Every registered step must have its record. Once a call has succeeded, the step's key makes any
        other harmless. Otherwise the undo must not overtake one."""
        undone = [(it, done) for it in self._latest_first() if (done := it.step.done())]
        self.variables.check({it.step.name for it, _ in undone})
        return [
            DueUndo(
                undo_name(it.step.name),
                _with_done(it.undo, done, it.step.claims.timeout_ms()),
                None if done.has_value else it.step.open_call(),
                it.step.limit,
                it.step.backoff,
            )
            for it, done in undone
        ]

    def _latest_first(self) -> list[_Registered]:
        """Within a turn, the order in which branches begin differs between languages."""
        return sorted(self._all, key=lambda it: (it.turn, it.step.id), reverse=True)


def _with_done(undo: Undo, done: Done, timeout_ms: int) -> Callable[[str], Any]:
    def call(key: str) -> Any:
        if not done.has_value and is_running(done.key, timeout_ms):
            raise TimeoutError("a call of the step to be undone is still running in this process")
        # Nothing reads an undo's result, so one that isn't JSON must not hold up the others.
        return _discard(result) if inspect.isawaitable(result := undo(key, done)) else _check_ran(result)

    return call


async def _discard(result: Awaitable[Any]) -> None:
    _check_ran(await result)


def _check_ran(result: object) -> None:
    if inspect.isgenerator(result) or inspect.isasyncgen(result):
        raise TypeError("an undo has returned a generator, which nothing runs")
