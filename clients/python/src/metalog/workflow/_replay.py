"""Decides in which order a workflow's operations end. It does no I/O.

A run gives the workflow one outcome at a time, and lets it go as far as it can before the next. The next is
always that of the pending operation which ended first in the log. So the history alone decides what the
workflow sees, races included.
"""

import heapq
import math
import time
from collections import Counter
from collections.abc import Callable
from itertools import takewhile
from typing import Any, TypeVar

from .. import request
from ._branches import Branches
from ._children import ChildResult, Start
from ._code_check import CodeCheck
from ._compensations import Compensations
from ._errors import has_sdks_class
from ._names import Names
from ._operations import Operation, Recorded, Send, Sleep, Wait
from ._recorder import Recorder
from ._steps import Step
from ._timer import Position, check_seconds, position_of
from ._twins import Twins
from ._values import Content
from ._wait_counts import WaitCounts

Begun = TypeVar("Begun", bound=Operation)

# Waiting this long costs less than being called again.
_SHORT_WAIT_SECONDS = 0.05


class Replay:
    def __init__(self, recorder: Recorder, branches: Branches | None = None) -> None:
        self._recorder = recorder
        self._history = recorder.history
        self._begun = 0
        self._pending: dict[Operation, int] = {}  # With the order in which they began.
        # A pending operation is in one of these three: ended, looked for by its record, or asked each time.
        self._ended: list[tuple[Position, int, Operation]] = []
        self._by_record: dict[tuple[str, str], Recorded] = {}
        self._watched: dict[Operation, None] = {}
        self._seen = len(self._history.entries)
        self._uncalled: list[Step] = []
        self._unsent: list[Send] = []
        self._sent: Counter[tuple[str, str]] = Counter()
        self._last_wait: dict[str, Wait] = {}
        self._code = CodeCheck(recorder)
        self._counts = WaitCounts(recorder, self._code)
        self._alone: Operation | None = None  # It began with nothing pending, and nothing has since.
        self._names = Names(self._history, self._code)
        self._twins = Twins(recorder)
        self.caller: Step | None = None  # The step whose function begins the next operation.
        self.is_in_handler = False  # Whether code that handles an exception does.
        self.is_in_finally = False  # Whether a `finally` block does, with or without one.
        self.is_queued = False  # Whether a branch does that was waiting for a lock at the cancel.
        self.is_idle = False  # The same for a queue or the like.
        self.groups: frozenset[object] = frozenset()  # Those of that branch.
        self._swept = 0  # Since the result, the waits among so many operations have been dropped.
        self._begun_before_turn = 0
        self._turn_gives_cancel = False
        self._branches = branches or Branches()
        self._compensations = Compensations(self._pending, self._branches)
        # An earlier release gives the workflow a second cancel, if a trim has let one in.
        self._was_cancelled = "was_cancelled" in self._history.start and (
            not self._history.cancel or recorder.beliefs.hold("one cancel")
        )
        self._to_cancel: list[Operation] = []
        self._set_aside: list[tuple[Position, int, Operation]] = []  # They have ended during a pause.

    @property
    def begun(self) -> int:
        return self._begun

    @property
    def gave_cancel(self) -> bool:
        """In this round."""
        return self._compensations.gave_cancel

    @property
    def knows_of_cancel(self) -> bool:
        """Whether the workflow has been given it."""
        return self.gave_cancel or self._was_cancelled

    def step(
        self,
        name: str,
        fn: Callable[[str], Any],
        retries: int | None,
        attempts: int | None,
        cancellable: bool | None,
    ) -> Step:
        step = Step(self._recorder, self._claim(f"step/{name}"), fn, retries, attempts)
        return self._begin_step(step, cancellable)

    def wait(self, event: str, timeout: float | None) -> Wait:
        self._refuse_inside_step("wait")
        tag = self._history.tag
        if timeout == math.inf:
            timeout = None
        if timeout is not None:
            check_seconds(timeout)
        if self._last_wait.get(check_event(event)) in self._pending:
            raise ValueError(f"{tag} is already waiting for {event!r}: await or cancel that wait first")
        number = self._counts.count(event)
        self._last_wait[event] = Wait(self._recorder, event, number, timeout)
        return self._begin(self._last_wait[event])

    def signal(self, workflow: str, event: str, value: Any) -> Send:
        self._refuse_inside_step("signal")
        request.by_id(workflow, "signal")  # This refuses what is no tag.
        self._sent[workflow, check_event(event)] += 1
        send = Send(self._recorder, workflow, event, value, self._sent[workflow, event])
        send.compensates = self.is_in_handler
        self._unsent.append(self._begin(send))
        return send

    def sleep(self, name: str, seconds: float) -> Sleep:
        check_seconds(seconds)
        return self._begin_named(Sleep(self._recorder, self._claim(f"sleep/{name}"), seconds))

    def start(self, child: str, input: Any, awaited: bool, cancellable: bool | None) -> Start:
        request.by_id(child, "input")
        start = Start(self._recorder, child, input, awaited)
        if not self._names.is_free(start.id, self.caller):
            raise ValueError(f"{self._history.tag} starts {child} twice")
        self._begin_step(start, cancellable)
        return start

    def child_result(self, child: str, cancellable: bool | None) -> ChildResult:
        """No record says whether a cancel stopped it, so only its mark may decide that."""
        result = ChildResult(self._recorder, child)
        result.compensates = cancellable is False
        return self._begin(result)

    def patched(self, name: str) -> bool:
        self._refuse_inside_step("ask for a patch")
        if not isinstance(name, str):
            raise TypeError(f"a patch's name must be a string, not {name!r}")
        request.check_id(self._history.stored_id(f"patch/{name}"))
        return self._code.patched(f"patch/{name}")

    def check_code(self, at_end: bool = False) -> None:
        """Call it before the run does anything: when `next` gives nothing, and at the workflow's end."""
        self._send()
        if (at_end or self._pending) and not self._history.has_ended:
            self._code.check(lambda: any(it in self._pending for it in self._by_record.values()))

    def drop(self, operation: Operation) -> None:
        """A dropped wait takes no event. A signal is still sent, since another run may have sent it."""
        operation.dropped = True
        self._pending.pop(operation, None)
        self._compensations.note_ended(operation)
        self._watched.pop(operation, None)

    def has_compensations(self, group: object = None) -> bool:
        """Or operations that are about to be given the cancel."""
        return self.is_giving_cancel() or self._compensations.are_unfinished(group)

    def holds_group_back(self, group: object) -> bool:
        """A TaskGroup cancels all its tasks when the first fails. Earlier releases let it."""
        if self.gave_cancel:
            is_held = self._code.patched("patch/$compensate in groups")
        else:
            is_needed = self.has_compensations(group) or self._branches.is_handler_starting(group)
            is_held = is_needed and self._code.patched("patch/$compensate in failed groups")
        return is_held or self.spares_handlers(group)

    def spares_handlers(self, group: object) -> bool:
        """Whether it has handlers that wait for a lock or the like, which it must cancel last."""
        return self._branches.has_any_to_spare(group) and self._code.patched("patch/$spare blocked handlers")

    def is_compensating(self, group: object) -> bool:
        """Unlike `has_compensations`, it doesn't count a handler that is blocked."""
        return self.is_giving_cancel() or self._compensations.are_under_way(group)

    def pause(self, groups: set[object]) -> None:
        """These groups' tasks must get no further while they wait to hear of a failure. So none of their
        waits ends, and their ordinary steps are deferred."""
        if groups != (held := self._compensations.held_groups).keys():
            self._compensations.held_groups = {it: held.get(it, self._begun_before_turn) for it in groups}
            while self._set_aside:
                heapq.heappush(self._ended, self._set_aside.pop())

    def holds_result(self) -> bool:
        """Whether other branches may have to compensate before the round ends."""
        return self.gave_cancel or self.has_compensations() or self._another_run_went_on()

    def _another_run_went_on(self) -> bool:
        """It may have seen a compensation where this one sees none. A replay must not depend on that."""
        return bool(self._pending) and self._code.first_unreached() is not None

    def wind_down(self) -> bool:
        """The workflow has its result, so only compensations go on. True once none is left."""
        self._compensations.note_result(self._begun_before_turn)
        if self.is_giving_cancel():
            return False
        for operation in list(takewhile(lambda it: self._pending[it] > self._swept, reversed(self._pending))):
            if not (isinstance(operation, Recorded) or operation.in_step or operation.compensates):
                self.drop(operation)
        self._swept = self._begun
        return not self.has_compensations()

    def is_giving_cancel(self) -> bool:
        return any(it in self._pending for it in reversed(self._to_cancel))

    def next(self) -> tuple[Operation, Content] | None:
        """The next outcome, if the history has it. Call it only when the workflow can go no further."""
        ended = self._next()
        self._begun_before_turn = self._begun
        self._turn_gives_cancel = ended is not None and "cancelled" in ended[1]
        if ended and has_sdks_class(ended[1]) and not self._recorder.beliefs.hold("own classes"):
            return ended[0], ended[1] | {"by_bare_name": True}
        return ended

    def _next(self) -> tuple[Operation, Content] | None:
        self._send()
        if self._to_cancel and (cancelled := self._next_to_cancel()):
            return cancelled
        if self._seen < len(self._history.entries):
            self._read_on()
        while self._ended:
            position, _, operation = self._ended[0]
            # A run that hasn't read this outcome yet may give the cancel here, so all do.
            is_spared = not operation.cancellable and self._follows_cancel(position)
            if is_spared and (cancelled := self._next_to_cancel()):
                return cancelled
            if self._compensations.is_paused(operation) and not isinstance(operation, Recorded):
                self._set_aside.append(heapq.heappop(self._ended))
                continue
            stopped = self._is_stopped_at(operation, position)
            if operation in self._pending and not stopped and not operation.is_certain(self._code):
                return None
            heapq.heappop(self._ended)
            if operation not in self._pending:
                continue
            if operation.position() != position:
                self._locate(operation)
                continue
            content = {} if stopped else operation.finish()
            if not stopped and not operation.in_step:
                self._code.give(position[0])
            if stopped or (operation.cancellable and "cancelled" in content):
                operation.is_stopped = True
                continue
            del self._pending[operation]
            self._compensations.note_ended(operation)
            if operation is self._alone:
                self._counts.check(operation, content)
            return operation, content
        return self._next_to_cancel() if self._history.cancel else None

    def steps_to_call(self) -> list[Step]:
        """Call it when `next` gives nothing. Until then, a recorded outcome may yet drop a step."""
        if self._ended or not self._uncalled:
            return []
        dispatch = self._recorder.dispatch
        # A late run leaves new steps to the next. Each run calls some, however long its replay took.
        is_late = dispatch and dispatch.has_called_steps and dispatch.is_late()
        steps: list[Step] = []
        uncalled, self._uncalled = [it for it in self._uncalled if it in self._pending], []
        self._compensations.admit_one_of(uncalled, self._begun)
        for step in uncalled:
            is_cancelled = None if self._compensations.defers(step) else step.is_cancelled()
            is_due = is_cancelled is not None and (is_cancelled or step.in_step or not is_late)
            (steps if is_due else self._uncalled).append(step)
        if dispatch and steps:
            dispatch.has_called_steps = True
        return steps

    def is_waiting(self) -> bool:
        """Whether a record from elsewhere could end an operation."""
        return bool(self._watched)

    def poll_timers(self) -> float:
        """Queues the records that are due. Gives the monotonic time at which to call it again."""
        if not self._watched:
            return math.inf
        return min((it.timer.poll() for it in self._watched if it.timer), default=math.inf)

    def suspension(self, alarm: float) -> Content | None:
        """What to tell the dispatcher, if the run should end here. Call it after `steps_to_call`, with what
        `poll_timers` gave. It holds for the history's last record."""
        dispatch = self._recorder.dispatch
        if not dispatch or self._recorder.has_queued() or self._seen < len(self._history.entries):
            return None
        resting = {*self._uncalled, *(ended[2] for ended in self._set_aside)}
        if not self._pending or not all(
            it in self._watched or it in resting or it.is_stopped for it in self._pending
        ):
            return None
        if not all(map(self._compensations.defers, self._uncalled)):
            return {"until": 0}
        if alarm < time.monotonic() + _SHORT_WAIT_SECONDS and not dispatch.is_late():
            return None
        events = sorted(it.event for it in self._watched if isinstance(it, Wait))
        content: Content = {"events": events} if events else {}
        for times in (it.timer.wake_times() for it in self._watched if it.timer):
            content |= {field: min(at, content.get(field, at)) for field, at in times.items()}
        return content

    def _send(self) -> None:
        """Tombstones have no IDs, so signals are sent in an order that is the same in both languages."""
        if self._unsent:
            sends, self._unsent = sorted(self._unsent, key=lambda it: it.id), []
            for send in sends:
                was_located = send.position()
                send.send(after=self._code.horizon)
                if send in self._pending and not was_located:
                    self._locate(send)

    def _next_to_cancel(self) -> tuple[Operation, Content] | None:
        """The steps that were under way end first. Then all that is pending gets the cancel together, so
        that no branch takes its next step for a compensation."""
        if not self.knows_of_cancel:
            pending = [it for it in self._pending if it.cancellable]
            if not pending or not all(map(self._awaits_cancel, pending)):
                return None
            # The order in which branches begin differs between languages, and that of keys doesn't.
            self._to_cancel = sorted(pending, key=lambda it: self._history.key_of(it.id), reverse=True)
            self._compensations.gave_cancel = True
        while self._to_cancel:
            if (operation := self._to_cancel.pop()) in self._pending:
                assert self._history.cancel
                self._code.give(self._history.cancel.seq)
                self.drop(operation)
                return operation, self._history.cancellation()
        return None

    def _awaits_cancel(self, operation: Operation) -> bool:
        """The answer for a wait is the same however far past the cancel the run has read."""
        if operation.is_stopped or operation in self._watched:
            return True
        return (position := operation.position()) is not None and self._is_stopped_at(operation, position)

    def _is_stopped_at(self, operation: Operation, position: Position) -> bool:
        return (
            self._follows_cancel(position) and operation.cancellable and not isinstance(operation, Recorded)
        )

    def _follows_cancel(self, position: Position) -> bool:
        return self._history.cancel is not None and position > position_of(self._history.cancel)

    def _refuse_inside_step(self, what: str) -> None:
        if self.caller:
            raise RuntimeError(
                f"a step's function can't {what}, since a replay skips it: do that outside the step"
            )

    def _claim(self, id: str) -> str:
        tag = self._history.tag
        request.check_id(self._history.stored_id(id))  # What can't be recorded is refused before it is done.
        if not self._names.is_free(id, self.caller):
            raise ValueError(f"{tag} uses the name {id!r} twice: in a loop, put the index in the name")
        return id

    def _begin_step(self, step: Step, cancellable: bool | None) -> Step:
        step.caller, step.twins = self.caller, self._twins
        step.compensates = (
            (self.is_in_handler or self.is_in_finally) if cancellable is None else not cancellable
        )
        step.is_marked_cancellable = bool(cancellable)
        is_owed_cancel = self.knows_of_cancel and not self.caller if cancellable else self.is_queued
        step.is_refused = is_owed_cancel and not step.compensates
        step.follows_cancel = self._turn_gives_cancel and not self.is_idle
        self._uncalled.append(self._begin_named(step))
        return step

    def _begin_named(self, operation: Begun) -> Begun:
        if earlier := self._names.use(operation, self.caller):
            self.drop(earlier)
        return self._begin(operation)

    def _begin(self, operation: Begun) -> Begun:
        self._begun += 1
        operation.within = self.caller.id if self.caller else None
        is_spared = isinstance(operation, ChildResult) and operation.compensates
        operation.cancellable = not (self.caller or self.knows_of_cancel or is_spared)
        operation.groups = self.groups
        operation.begin(self._code)
        self._alone = None if self._pending else operation
        if self._alone:
            self._counts.record(operation)
        self._pending[operation] = self._begun
        self._compensations.note_begun(operation)
        self._locate(operation)
        is_owed_cancel = self.is_queued and not self.is_in_handler and not isinstance(operation, Recorded)
        if is_owed_cancel and not is_spared and self._code.patched("patch/$cancel queued waits"):
            self._to_cancel.append(operation)
        return operation

    def _locate(self, operation: Operation) -> None:
        if position := operation.position():
            self._watched.pop(operation, None)
            heapq.heappush(self._ended, (position, self._pending[operation], operation))
        elif isinstance(operation, Recorded):
            self._by_record[operation.tag, operation.id] = operation
        else:
            self._watched[operation] = None

    def _read_on(self) -> None:
        entries = self._history.entries
        for entry in entries[self._seen :]:
            if (operation := self._by_record.pop((entry.tag, entry.id), None)) in self._pending:
                self._locate(operation)
        self._seen = len(entries)
        for watched in list(self._watched):
            self._locate(watched)


def check_event(event: str) -> str:
    if not isinstance(event, str):
        raise TypeError(f"an event's name must be a string, not {event!r}")
    return event
