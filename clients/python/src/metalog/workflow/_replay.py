"""Decides in which order a workflow's operations end. It does no I/O.

A run gives the workflow one outcome at a time, and lets it go as far as it can before the next. The next is
always that of the pending operation which ended first in the log. So the history alone decides what the
workflow sees, races included.
"""

import heapq
import math
from collections import Counter
from collections.abc import Callable
from typing import Any, TypeVar

from .. import request
from ._errors import HistoryMismatch
from ._history import FORMAT
from ._operations import Operation, Recorded, Send, Sleep, Step, Wait
from ._recorder import Recorder
from ._timer import Position, check_seconds
from ._values import Content
from ._wait_counts import WaitCounts

Begun = TypeVar("Begun", bound=Operation)


async def open_history(recorder: Recorder, name: str | None, input: Any) -> Any:
    """Reads the history, or starts it, and gives the first run's input."""
    if name is not None and not isinstance(name, str):
        raise TypeError(f"a workflow's name must be a string, not {name!r}")
    await recorder.open()
    history = recorder.history
    recorder.put("input", {"value": input, "workflow_format": FORMAT} | ({"name": name} if name else {}))
    await recorder.flush()
    entry = history.get("input")
    content = entry.content() if entry else {}
    if content.get("name", name) != name:
        raise HistoryMismatch(f"{history.tag} belongs to the workflow {content['name']!r}, not to {name!r}")
    await recorder.release_earlier_rounds()
    return content.get("value")


class Replay:
    def __init__(self, recorder: Recorder) -> None:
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
        self._names: set[str] = set()
        self._sent: Counter[tuple[str, str]] = Counter()
        self.taken: Counter[str] = Counter()
        self._last_wait: dict[str, Wait] = {}
        self._counts = WaitCounts(recorder)
        self._alone: Operation | None = None  # It began with nothing pending, and nothing has since.

    def step(self, name: str, fn: Callable[[str], Any], retries: int) -> Step:
        step = Step(self._recorder, self._claim(f"step/{name}"), fn, retries)
        self._uncalled.append(self._begin(step))
        return step

    def wait(self, event: str, timeout: float | None) -> Wait:
        tag = self._history.tag
        if timeout == math.inf:
            timeout = None
        if timeout is not None:
            check_seconds(timeout)
        if self._last_wait.get(check_event(event)) in self._pending:
            raise ValueError(f"{tag} is already waiting for {event!r}: await or cancel that wait first")
        number = self._counts.count(event)
        self._last_wait[event] = Wait(self._recorder, event, number, timeout, self.taken)
        return self._begin(self._last_wait[event])

    def signal(self, workflow: str, event: str, value: Any) -> Send:
        request.by_id(workflow, "signal")  # This refuses what is no tag.
        self._sent[workflow, check_event(event)] += 1
        return self._begin(Send(self._recorder, workflow, event, value, self._sent[workflow, event]))

    def sleep(self, name: str, seconds: float) -> Sleep:
        check_seconds(seconds)
        return self._begin(Sleep(self._recorder, self._claim(f"sleep/{name}"), seconds))

    def cancel(self, operation: Operation) -> None:
        """A cancelled wait takes no event. A signal is still sent, since another run may have sent it."""
        operation.cancelled = True
        self._pending.pop(operation, None)
        self._watched.pop(operation, None)

    def next(self) -> tuple[Operation, Content] | None:
        """The next outcome, if the history has it. Call it only when the workflow can go no further."""
        self._read_on()
        while self._ended:
            position, _, operation = self._ended[0]
            if operation in self._pending and not operation.is_certain():
                return None
            heapq.heappop(self._ended)
            if operation not in self._pending:
                continue
            if operation.position() != position:
                self._locate(operation)
                continue
            del self._pending[operation]
            content = operation.finish()
            if operation is self._alone:
                self._counts.check(operation, content)
            return operation, content
        return None

    def steps_to_call(self) -> list[Step]:
        """Call it when `next` gives nothing. Until then, a recorded outcome may yet cancel a step."""
        if self._ended:
            return []
        steps, self._uncalled = self._uncalled, []
        return [step for step in steps if step in self._pending]

    def is_waiting(self) -> bool:
        """Whether a record from elsewhere could end an operation."""
        return bool(self._watched)

    def poll_timers(self) -> float:
        """Queues the records that are due. Gives the monotonic time at which to call it again."""
        return min((it.timer.poll() for it in self._watched if it.timer), default=math.inf)

    def _claim(self, id: str) -> str:
        tag = self._history.tag
        request.by_id(
            tag, self._history.stored_id(id)
        )  # A name that can't be recorded is refused before anything is done.
        if id in self._names:
            raise ValueError(f"{tag} uses the name {id!r} twice: in a loop, put the index in the name")
        self._names.add(id)
        return id

    def _begin(self, operation: Begun) -> Begun:
        self._begun += 1
        self._alone = None if self._pending else operation
        if self._alone:
            self._counts.record(operation)
        self._pending[operation] = self._begun
        self._locate(operation)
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
        entries = self._history.entries[self._seen :]
        if not entries:
            return
        self._seen += len(entries)
        recorded = [self._by_record.pop((entry.tag, entry.id), None) for entry in entries]
        for operation in (*recorded, *self._watched):
            if operation and operation in self._pending:
                self._locate(operation)


def check_event(event: str) -> str:
    if not isinstance(event, str):
        raise TypeError(f"an event's name must be a string, not {event!r}")
    return event


def refuse_inside_step(what: str) -> RuntimeError:
    return RuntimeError(f"a step's function can't {what}, since a replay skips it: do that outside the step")
