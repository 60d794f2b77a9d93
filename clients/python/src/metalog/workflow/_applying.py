"""`context.apply` is a step whose key is its operation's ID."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

from ..state import State
from ._errors import TerminalError
from ._history import History
from ._io import AsyncIo, Io


def applying(io: Io, history: History, name: str, state: State, key: str, op: Any) -> Callable[[str], Any]:
    """The step's function. Its first claim precedes every use of the ID, so no trim can hide a repeat."""

    def apply(id: str) -> Any:
        claims = history.claims_by_step.get(f"step/{name}")
        with _no_terminal_error():
            return state.through(io.client).apply(key, op, id=id, after=claims[0].seq if claims else None)

    async def apply_async(id: str) -> Any:
        with _no_terminal_error():
            return await apply(id)

    return apply_async if isinstance(io, AsyncIo) else apply


@contextlib.contextmanager
def _no_terminal_error() -> Iterator[None]:
    """The key doesn't record a failure, so a twin's call could succeed after the step had recorded one."""
    try:
        yield
    except TerminalError as error:
        raise TypeError("a reducer must return its refusal as the answer, and not raise it") from error
