"""The pending steps whose functions aren't running, and which of them a run may call now."""

import math
import time
from collections import deque
from collections.abc import Collection

from ._children import Start
from ._dispatch import Dispatch
from ._operations import Operation
from ._steps import Step

# Each takes memory while it is under way, and too many would outlast their timeouts in the client's queue.
_STARTS_AT_ONCE = 512


class StepQueue:
    def __init__(self, pending: Collection[Operation], dispatch: Dispatch | None) -> None:
        self._pending = pending
        self._dispatch = dispatch
        self._uncalled: list[Step] = []
        self._recording: list[Step] = []  # They have queued a record, and go on when the history does.
        self.detained: list[Step] = []  # By a task's cancel that has been put off.
        self.fails_at = math.inf  # When to `take` again at the latest, by the monotonic clock.
        self.failure: Exception | None = None  # With which a step has ended the run.
        self._due_starts: deque[Step] = deque()
        self._starting: set[Step] = set()

    def add(self, step: Step) -> None:
        self._starting.discard(step)
        self._uncalled.append(step)

    def note_new_records(self) -> None:
        self._uncalled += self._recording
        self._recording = []

    def has_uncalled(self) -> bool:
        return bool(self._uncalled)

    def unrecorded(self) -> list[Step]:
        """Before the first `take`: all that have begun and lack an outcome, also those that were dropped."""
        return [it for it in self._uncalled if not it.position()]

    def resting(self) -> list[Step]:
        """After `take`: those that are left to another run, or wait for one."""
        return [it for it in self._uncalled if it in self._pending]

    def take(self) -> list[Step]:
        """It raises the error of a step that this run has given up."""
        uncalled, failed, dispatch = [], [], self._dispatch
        steps, self.detained = self.detained + self._uncalled, []
        for it in steps:
            if it not in self._pending or it.position():
                continue
            if it.is_detained() and not it.is_interrupted():
                self.detained.append(it)
            else:
                uncalled.append(it)
                if it.failure:
                    failed.append(it)
        if dispatch and dispatch.loans and len(uncalled) > 1:
            dispatch.loans.give_up_if_shared([it.limit for it in uncalled])
        self.fails_at = math.inf
        if failed:
            self._raise_unless_delayed(failed)
        # A late run leaves new steps to the next. Each run calls some, however long its replay took.
        is_ending = failed or (dispatch and dispatch.has_called_steps and dispatch.is_late())
        due: list[Step] = []
        self._uncalled = []
        for step in uncalled:
            goes_on = step.in_step or step.timer or (step.limit and not failed) or step.claims.own()
            if step.failure or (is_ending and not goes_on):
                self._uncalled.append(step)
            elif step.prepare():
                (self._due_starts if isinstance(step, Start) else due).append(step)
            else:
                waits = step.timer or step.is_suspect or step.lacks_place
                (self._uncalled if waits else self._recording).append(step)
        if self._due_starts:
            due += self._next_starts()
        if dispatch and due:
            dispatch.has_called_steps = True
        return due

    def _next_starts(self) -> list[Step]:
        self._starting = {it for it in self._starting if it in self._pending and not it.position()}
        starts = []
        while self._due_starts and len(self._starting) < _STARTS_AT_ONCE:
            if (start := self._due_starts.popleft()) in self._pending and not start.position():
                self._starting.add(start)
                starts.append(start)
        return starts

    def _raise_unless_delayed(self, failed: list[Step]) -> None:
        """The run's end would throw the other calls' answers away, and could do so in every run."""
        stuck = {caller for it in failed for caller in it.callers()}
        calls = [it for it in self._pending if isinstance(it, Step) and it.is_under_way() and it not in stuck]
        if any(it.minds_a_crash() for it in calls):
            return
        outer = {it.within for it in self._pending}  # Such a step may only be sleeping.
        if (
            self._dispatch
            and time.monotonic() < self._dispatch.last_moment
            and any(it.id not in outer for it in calls)
        ):
            self.fails_at = self._dispatch.last_moment
            return
        step = max(failed, key=lambda it: it.in_step)
        assert step.failure
        if self._dispatch:
            self._dispatch.failed_step = step.name
        self.failure = step.failure
        raise step.failure
