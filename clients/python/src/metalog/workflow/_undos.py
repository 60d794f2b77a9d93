"""The compensations that steps have registered, which run once the workflow's function has raised."""

import inspect
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

from ._steps import Done, Step
from ._values import Content

Undo = Callable[[str, Done], Any]


def undo_name(name: str) -> str:
    return f"$undo {name}"


def undo_failure(name: str, error: Exception) -> Content:
    """The workflow's result, if this undo has failed for good."""
    return {"error": f"the step '{name}' has failed: {error}", "step": name}


class _Registered(NamedTuple):
    turn: int
    step: Step
    undo: Undo


class Undos:
    def __init__(self) -> None:
        self._all: list[_Registered] = []

    def __bool__(self) -> bool:
        return bool(self._all)

    def add(self, turn: int, step: Step, undo: Undo) -> None:
        self._all.append(_Registered(turn, step, undo))

    def dropped_steps(self) -> list[Step]:
        """Their calls may still be under way, and must end before their undos."""
        return [it.step for it in self._latest_first() if it.step.is_abandoned]

    def due(self) -> list[tuple[str, Callable[[str], Any]]]:
        """The name and function of each step to make. Every registered step must have its record."""
        return [
            (undo_name(it.step.name), _with_done(it.undo, done))
            for it in self._latest_first()
            if (done := it.step.done())
        ]

    def _latest_first(self) -> list[_Registered]:
        """Within a turn, the order in which branches begin differs between languages."""
        return sorted(self._all, key=lambda it: (it.turn, it.step.id), reverse=True)


def _with_done(undo: Undo, done: Done) -> Callable[[str], Any]:
    """Nothing reads an undo's result, so one that isn't JSON must not hold up the others."""
    return lambda key: _discard(result) if inspect.isawaitable(result := undo(key, done)) else None


async def _discard(result: Awaitable[Any]) -> None:
    await result
