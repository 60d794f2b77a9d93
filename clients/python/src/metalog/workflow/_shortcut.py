"""Takes steps that simply follow each other past the history and the replay, which cost more than the steps.

With nothing else pending, and each append on top of the last, no record can come between such steps, and
there is no order to decide. So the steps do as always, but their records are only set aside. Once anything
else happens, the run *leaves* the shortcut: the history gets those records, and the replay goes through the
steps as any later run would. journal/shortcuts.md has the figures.
"""

from collections.abc import Callable
from typing import Any

from ._checkpoints import Checkpoint
from ._recorder import Recorder
from ._replay import Replay
from ._steps import Step
from ._values import Content, encode


class Shortcut:
    def __init__(self, recorder: Recorder, replay: Replay) -> None:
        self.is_in_use = False
        self.step: Step | None = None  # It has begun alone, and the replay doesn't know of it yet.
        self.barred: set[str] = set()  # The IDs of the steps whose functions look at the history.
        self._recorder = recorder
        self._replay = replay
        self._finished: dict[str, Step] | None = None  # By their IDs.
        self._result: Content | None = None  # The function has returned it since.

    def has_gone_on(self) -> bool:
        """Past all that earlier runs have done."""
        return bool(self._finished)

    def answer(self, question: Callable[[Replay], Any], new_step: str | None) -> Any:
        """With the ID of a `new_step`, it begins the step that the question gives, here or in the replay."""
        if new_step and self._admits(new_step):
            self.step, self.is_in_use = question(self._replay), True
            return self.step
        self.leave()
        return self._replay.begin_step(question(self._replay)) if new_step else question(self._replay)

    def _admits(self, id: str) -> bool:
        history, replay, finished = self._recorder.history, self._replay, self._finished
        if self.step or self._result or replay.caller or replay.is_told_to_stop:
            return False
        if id in self.barred or id in history.claims_by_step or history.get(id):
            return False
        return replay.is_calm() if finished is None else id not in finished

    def claim(self, step: Step) -> bool:
        """Call it at rest, with nothing being read or written. True if the step has queued its claim."""
        recorder, dispatch = self._recorder, self._recorder.dispatch
        if (dispatch.has_called_steps and dispatch.is_late()) if dispatch else step.needs_renewals():
            return False
        if recorder.has_overlaps and step.claims.are_timers():
            return False
        if self._finished is None:
            if (dispatch and dispatch.admitted) or not self._replay.is_at_plain_end():
                return False
            self._finished = {}
            recorder.set_aside(self.leave)
        step.prepare()
        return recorder.has_queued()

    def finish(self, step: Step) -> Content | None:
        """Gives the step's outcome, if that has been appended and is no error."""
        outcome = self._recorder.last_aside(step.id)
        if outcome is None or "error" in outcome or self._finished is None:
            return None
        self._finished[step.id], self.step = step, None
        return outcome

    def takes_result(self, result: Content) -> bool:
        """Takes what the function has given, if nothing but `end` is left to do."""
        history = self._recorder.history
        if (
            self.step
            or self._finished is None
            or "error" in result
            or isinstance(result["value"], Checkpoint)
        ):
            return False
        if history.start.get("parent") or history.count_untaken():
            return False
        self._result = result
        return True

    async def end(self, result: Content) -> None:
        """Afterwards the history has ended, or else the run has left the shortcut."""
        try:
            await self._recorder.append_aside(encode(result))
        finally:
            self.leave()

    def leave(self) -> None:
        if not self.is_in_use:
            return
        replay, step, finished, result = self._replay, self.step, self._finished, self._result
        self.is_in_use, self.step, self._finished, self._result = False, None, None, None
        if result and self._recorder.history.has_ended:
            return
        asker = replay.caller, replay.is_told_to_stop
        replay.caller, replay.is_told_to_stop = None, False
        self._recorder.take_aside()
        for each in finished.values() if finished else ():
            replay.pass_through(each)
        if step:
            replay.begin_step(step)
        if result:
            replay.conclude(result)
        replay.caller, replay.is_told_to_stop = asker
