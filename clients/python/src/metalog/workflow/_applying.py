"""`context.apply` is a step whose key is its operation's ID."""

import contextlib
from collections.abc import Iterator
from typing import Any

from .._handover import as_it_is
from ..errors import IdReused, Trimmed
from ..state import State
from ._errors import TerminalError
from ._history import History
from ._io import AsyncIo, Io, complete
from ._steps import Done


def applying(
    io: Io, history: History, name: str, state: State, key: str, op: Any, options: dict[str, Any]
) -> dict[str, Any]:
    """The step's arguments."""
    op = as_it_is(op)  # Retries and the undo need it again, after the workflow has gone on.

    def call(id: str) -> Any:
        return state.through(io.client).apply(
            key, op, id=id, after=_before_first_call(history, f"step/{name}")
        )

    # One call may be refused for its own age. A second refusal is for the ID, and lasts.
    def apply(id: str) -> Any:
        with _as_a_step():
            with contextlib.suppress(Trimmed):
                return call(id)
            return call(id)

    async def apply_async(id: str) -> Any:
        with _as_a_step():
            with contextlib.suppress(Trimmed):
                return await call(id)
            return await call(id)

    fn = apply_async if isinstance(io, AsyncIo) else apply
    if not callable(options.get("undo")):
        return options | {"fn": fn}

    async def use_up(id: str) -> bool:
        """Gives the ID to a transaction that changes nothing. False if the operation may have it."""
        after = _before_first_call(history, f"step/{name}")
        with contextlib.suppress(IdReused, Trimmed):
            await io.resolve(
                state.through(io.client).transact([key], lambda same: (same, None), id=id, after=after)
            )
            return True
        return False

    async def undo(undo_key: str, done: Done) -> Any:
        """An operation that is in doubt is finished first. If that fails, it is ruled out instead."""
        if not done.has_value:
            if not _may_have_applied(history, f"step/{name}"):
                return None
            try:
                done = Done(done.key, await io.resolve(fn(done.key)), True)
            except TerminalError:
                raise
            except Exception:
                if not await use_up(done.key):
                    raise
                return None
        return await io.resolve(options["undo"](undo_key, done))

    return options | {"fn": fn, "undo": undo if fn is apply_async else lambda *given: complete(undo(*given))}


def _may_have_applied(history: History, step: str) -> bool:
    """A restore that has lost a claim has lost that call's operation too."""
    may_lack_claims = bool(history.format_field()) or history.inherits(step)
    return may_lack_claims or any(it.run for it in history.claims_by_step.get(step, ()))


def _before_first_call(history: History, step: str) -> int:
    """A record that precedes every use of the step's key, so that no trim can hide a repeat."""
    if history.inherits(step) and "keys_after" in history.start:
        return int(history.start["keys_after"])
    first = outermost = history.claims_by_step[step][0]
    while claims := history.claims_by_step.get(outermost.fields.get("within", "")):
        if claims[0].seq >= outermost.seq:
            break
        outermost = claims[0]
    # An earlier release called inner steps under their outermost step's claim.
    return first.seq if "patches" in outermost.fields else outermost.seq


@contextlib.contextmanager
def _as_a_step() -> Iterator[None]:
    try:
        yield
    except TerminalError as error:
        # The key doesn't record a failure, so a twin's call could succeed after the step had recorded one.
        raise TypeError("a reducer must return its refusal as the answer, and not raise it") from error
    except Trimmed as error:
        problem = "the key was erased or trimmed during this operation, so it is unknown whether it counted"
        raise TerminalError(problem) from error
