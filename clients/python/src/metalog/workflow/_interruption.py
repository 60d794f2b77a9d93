"""What interrupts a round's operations: its cancel, or else its function's end. A round has one interruption.

A branch that goes on afterwards may be a handler, or a loop that nobody awaits. Where only its author can
tell which, the run fails and names the operation.
"""

from typing import NamedTuple

from ._entries import STOP_STEPS, Entry
from ._errors import Abandoned, Cancelled, Undecided
from ._recorder import Recorder
from ._timer import Position, position_of
from ._values import Content

_MAX_CHAINED_SLEEPS = 10
_MAX_CHAINED_STEPS = 100
_MAX_LATE_STEPS = 1000
_MAX_REFUSED_WAITS = 100_000
_ADVICE = "await that branch, or say whether the operation is cancellable"


class Chain(NamedTuple):
    """What has led to an operation since the cancel, one outcome after another, while the interruption
    waited for the steps under way. A long chain is a polling loop, which would hold that up for ever."""

    sleeps: int = 0
    steps: int = 0

    def after(self, is_sleep: bool) -> "Chain":
        return Chain(self.sleeps + is_sleep, self.steps + (not is_sleep))

    def has_slept_enough(self) -> bool:
        return self.sleeps >= _MAX_CHAINED_SLEEPS

    def has_stepped_enough(self) -> bool:
        return self.steps >= _MAX_CHAINED_STEPS


class Interruption:
    def __init__(self, recorder: Recorder) -> None:
        self._history = history = recorder.history
        self._beliefs = recorder.beliefs
        self.was_given = False
        self.gave_cancel = False
        self.end: Content | None = None  # What the branches get, once the function has ended.
        # In a past round. An earlier release gives the workflow a second cancel, if a trim has let one in.
        self._was_cancelled = "was_cancelled" in history.start and (
            not history.cancel or recorder.beliefs.hold("one cancel")
        )
        self.has_gone_on = self._was_cancelled  # It has begun an operation since it was given the cancel.
        self._has_returned = False
        self._late_steps: dict[str, int] = {}
        self._refused_waits = 0
        self._turns_past_stop: set[int] = set()

    def knows_of_cancel(self) -> bool:
        """Whether the workflow has been given it."""
        return self.gave_cancel or self._was_cancelled

    def is_past(self) -> bool:
        return self.was_given or self._was_cancelled

    def stop(self) -> Entry | None:
        """The record from which on the cancel also stops the operations that have no option."""
        return self._history.get(STOP_STEPS)

    def note_end(self, result: Content) -> None:
        self._has_returned = "error" not in result
        error, how = (Abandoned, "returned") if self._has_returned else (Cancelled, "failed")
        self.end = {"error": f"{self._history.tag} has {how}", "classes": [error.__name__], "cancelled": True}

    def note_given(self) -> None:
        self.was_given, self.gave_cancel = True, not self.end

    def error(self) -> Content | None:
        """What stops a cancellable operation, if there is a cause."""
        if self.end and not self.gave_cancel:
            return self.end
        return self._history.cancellation() if self._history.cancel or self._was_cancelled else None

    def is_due(self) -> bool:
        return not self.was_given and bool(self.end or (self._history.cancel and not self._was_cancelled))

    def is_due_before(self, position: Position) -> bool:
        cancel = self._history.cancel
        return self.is_due() and bool(self.end or (cancel and position > position_of(cancel)))

    def refuses_wait(self, id: str) -> bool:
        """Whether a cancellable wait that begins now gets the error at once. That leaves no record, and
        earlier code may have lacked the mark."""
        if not (self.is_past() and self._beliefs.hold("refused waits")):
            return False
        self._refused_waits += 1
        if self._refused_waits > _MAX_REFUSED_WAITS:
            raise Undecided(f"a loop of {self._history.tag} keeps catching the error of {id!r}")
        return True

    def check_unmarked(self, id: str) -> None:
        """A catch-all may have taken `Abandoned` for a failure, and must not begin its fallback."""
        if self.was_given and not self.gave_cancel and self._has_returned:
            problem = f"has returned, and a branch that it left behind has begun {id!r}"
            raise Undecided(f"{self._history.tag} {problem}: {_ADVICE}")

    def stuck_at(self, id: str) -> Exception:
        problem = f"has ended, and a branch that it left behind waits at {id!r}"
        return Undecided(f"{self._history.tag} {problem}: {_ADVICE}")

    def check_past_stop(self, id: str, horizon: int, turn: int) -> None:
        """A loop that catches every error would have its operations stopped for ever."""
        if (stop := self.stop()) and horizon >= stop.seq:
            self._turns_past_stop.add(turn)
            if len(self._turns_past_stop) > _MAX_LATE_STEPS:
                raise Undecided(f"{self._history.tag} has had its steps stopped, and has gone on to {id!r}")

    def count_late_step(self, id: str) -> None:
        """A branch that has been told to stop begins an unmarked step."""
        self._late_steps[id] = len(self._late_steps) + 1

    def check_late_step(self, id: str) -> None:
        if self._late_steps.get(id, 0) > _MAX_LATE_STEPS:
            raise Undecided(
                f"a branch of {self._history.tag} was told to stop, and has gone on to {id!r}: "
                "give that step cancellable=True, or False if it must be made"
            )
