"""A cancel interrupts nothing in a loop of plain steps, so that could ask `context.cancelled` for ever.

But code that asks may instead take a yes to mean that it was interrupted, and refund what it has shipped. So
the yes is on trial: unless the function then ends at once, the round is replayed without it.
"""

from ._beliefs import WrongBelief
from ._recorder import Recorder

_TOLD_AT_QUESTION = 100


class AskingLoop:
    def __init__(self, recorder: Recorder) -> None:
        self._history, self._beliefs = recorder.history, recorder.beliefs
        # The turns since the cancel in which the workflow has asked.
        self.questions: int = self._history.start.get("questions", 0) if self._history.round else 0
        self.was_told = False
        self._is_on_trial = False
        self._turn: int | None = None

    def note_question(self, turn: int, horizon: int) -> None:
        """Call it only if nothing is pending, and the interruption is due."""
        cancel = self._history.cancel
        if cancel and cancel.seq < max(horizon, self._history.began) and turn != self._turn:
            self._turn = turn
            self.questions += 1
            if self.questions == _TOLD_AT_QUESTION and self._beliefs.hold("the loop ends"):
                self.was_told = self._is_on_trial = True

    def note_going_on(self) -> None:
        if self._is_on_trial:
            raise WrongBelief(f"{self._history.tag} goes on though it was told of its cancel")

    def note_undo(self) -> None:
        self._is_on_trial = False
