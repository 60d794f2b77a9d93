"""The things that a workflow awaits. Each finds its end, and its outcome, in the history alone."""

import contextvars
import os
from collections.abc import Callable
from typing import Any

from ._code_check import CodeCheck
from ._entries import SIGNAL_PREFIX, Entry
from ._errors import HistoryMismatch, WaitTimeout, as_childs, recorded_form
from ._io import Io
from ._recorder import Recorder
from ._timer import Position, Timer, position_of
from ._values import Content, decode, encode, same

_DEFAULT_RETRIES = 3
_MAX_FAILURE_CHARACTERS = 1000
_FIRST_RETRY_SECONDS = 0.1
_LONGEST_RETRY_SECONDS = 30


class Operation:
    timer: Timer | None = None
    dropped = False
    cancellable = False  # Whether the workflow's cancel ends it.
    in_step = False

    def __init__(self, recorder: Recorder, id: str) -> None:
        self.id = id
        self._recorder = recorder
        self._history = recorder.history

    def begin(self, code: CodeCheck) -> None:
        """Names the records that it may have, and queues those that it begins with."""
        code.reach(self.id)

    def position(self) -> Position | None:
        """Where in the log it ended, if it has."""
        raise NotImplementedError

    def is_certain(self, code: CodeCheck) -> bool:
        """Whether every run will agree on the position. If not, it queues the record that settles it."""
        return True

    def finish(self) -> Content:
        """Its outcome. This is called once, when the workflow is given it."""
        return {}


class Recorded(Operation):
    """An operation that ends with one record of its own."""

    def __init__(self, recorder: Recorder, tag: str, id: str) -> None:
        super().__init__(recorder, id)
        self.tag = tag

    def position(self) -> Position | None:
        entry = self._history.get(self.id, self.tag)
        return position_of(entry) if entry else None

    def finish(self) -> Content:
        entry = self._history.get(self.id, self.tag)
        assert entry
        return entry.content()


class Step(Recorded):
    def __init__(
        self,
        recorder: Recorder,
        id: str,
        fn: Callable[[str], Any],
        retries: int | None,
        attempts: int | None = None,
    ) -> None:
        if attempts is not None and (type(attempts) is not int or attempts < 1):
            raise ValueError(f"`attempts` must be a whole number from 1 on, not {attempts!r}")
        super().__init__(recorder, recorder.history.tag, id)
        self.variables = contextvars.copy_context()
        self.fields: Content = {}  # Its record has them beside the outcome.
        self._fn = fn
        self._retries = retries if retries is not None else attempts or _DEFAULT_RETRIES
        self._attempts = attempts

    def is_needed(self) -> bool:
        return not (self.dropped or self._history.has_ended or self.position())

    async def perform(self, io: Io) -> None:
        """Calls the function until it gives an outcome, and queues that. A twin's outcome will do too."""
        pause, retries = _FIRST_RETRY_SECONDS, self._retries
        while self.is_needed():
            # A twin may have called the function already, so only a record can say that it was cancelled.
            if self.cancellable and self._history.cancel:
                return self._put(self._history.cancellation())
            try:
                content: Content | None = self._final_failure() or {"value": await self._call(io)}
            except Exception as error:
                content = await self._outcome_of(error)
                if not content and self.is_needed() and (retries <= 0 or self._run_is_late()):
                    raise
            if content:
                return self._put(content)
            if self.is_needed():
                await io.sleep(pause)
            retries, pause = retries - 1, min(2 * pause, _LONGEST_RETRY_SECONDS)

    def _put(self, outcome: Content) -> None:
        self._recorder.put(self.id, outcome | {"in_step": self.in_step} | self.fields)

    async def _outcome_of(self, error: Exception) -> Content | None:
        if content := recorded_form(error):
            # A function that awaits another workflow's result may pass that one's cancel on.
            return content if self._history.cancel else as_childs(content)
        if self._attempts and self.is_needed():
            id = f"attempt/{self._history.key_of(self.id)}/{os.urandom(8).hex()}"
            cause = f"{type(error).__name__}: {error}"
            await self._recorder.append_now(id, {"error": cause[:_MAX_FAILURE_CHARACTERS]})
        return self._final_failure()

    def _final_failure(self) -> Content | None:
        if not self._attempts:
            return None
        failures = self._history.attempts.get(self._history.key_of(self.id), [])
        if len(failures) < self._attempts:
            return None
        name, cause = self.id.removeprefix("step/"), failures[-1].text("error")
        return {"error": f"the step '{name}' has used up its attempts ({self._attempts}): {cause}"}

    def _run_is_late(self) -> bool:
        """Then the dispatcher does the retrying. It would otherwise add a twin after each timeout."""
        return self._recorder.dispatch is not None and self._recorder.dispatch.is_late()

    async def _call(self, io: Io) -> Any:
        return await io.resolve(self._fn(self._history.key_of(self.id)))


class Send(Recorded):
    def __init__(self, recorder: Recorder, workflow: str, event: str, value: Any, number: int) -> None:
        id = SIGNAL_PREFIX + recorder.history.key_of(f"signal/{number}/{event}")
        super().__init__(recorder, workflow, id)
        self._name = f"signal {number} of {event!r} to {workflow}"
        self._content = decode(encode({"event": event, "value": value}))
        self._tombstone: Entry | None = None

    def begin(self, code: CodeCheck) -> None:
        code.reach(self.id, self.tag)

    def send(self, after: int) -> None:
        """If an earlier run has sent it, that record lies past `after`."""
        if not self._history.get(self.id, self.tag):
            self._tombstone = self._history.take_tombstone(self.tag, after)
        if not self._tombstone:
            # Format 2 compares every field with its own, and takes null for a missing one.
            marks = dict.fromkeys((self._history.round_field, self._history.life_field()))
            self._recorder.put(self.id, self._content | marks, self.tag)

    def position(self) -> Position | None:
        return position_of(self._tombstone) if self._tombstone else super().position()

    def finish(self) -> Content:
        recorded = self._content if self._tombstone else super().finish()
        if "to" in recorded:
            return {"value": False}
        # Signals are told apart by counting, so changed code could take another one's record for its own.
        if not same(recorded, self._content):
            raise HistoryMismatch(f"{self._history.tag} has already sent {self._name}, with another value")
        return {"value": True}


class Sleep(Operation):
    timer: Timer

    def __init__(self, recorder: Recorder, id: str, seconds: float) -> None:
        super().__init__(recorder, id)
        self.timer = Timer(recorder, id)
        self._seconds = seconds

    def begin(self, code: CodeCheck) -> None:
        super().begin(code)
        self.timer.start(self._seconds, self.in_step)

    def position(self) -> Position | None:
        return self.timer.position()


class Wait(Operation):
    """An earlier run's timeout holds even if this run's code gives none."""

    timer: Timer

    def __init__(self, recorder: Recorder, event: str, number: int, timeout: float | None) -> None:
        super().__init__(recorder, f"wait/{number}/{event}")
        self.event = event
        self.timer = Timer(recorder, f"deadline/{number}/{event}")
        self._timeout = timeout

    def begin(self, code: CodeCheck) -> None:
        super().begin(code)
        code.reach(self.timer.id)
        if self._timeout is not None and not self._candidate() and not self._history.get(self.id):
            self.timer.start(self._timeout, self.in_step)

    def position(self) -> Position | None:
        event, expiry = self._candidate(), self.timer.position()
        if event and self._came():
            return position_of(event)
        verdict = self._history.get(self.id)
        return min(filter(None, (expiry, verdict and position_of(verdict))), default=None)

    def is_certain(self, code: CodeCheck) -> bool:
        # A twin of format 1 goes by its own clock, and agrees with this run only through the verdict.
        # An earlier run may have gone on without one, if its code gave no timeout.
        if not self._history.get(self.timer.id) and (self._timeout is None or code.first_unreached()):
            return True
        self._recorder.put(self.id, {"value": self._came()})
        return self._history.get(self.id) is not None

    def finish(self) -> Content:
        if not self._came():
            return {"error": f"no {self.event!r} came in time", "classes": [WaitTimeout.__name__]}
        event = self._candidate()
        if not event:
            raise HistoryMismatch(f"{self._history.tag} has no {self.event!r} left for {self.id}")
        self._history.inbox.take(self.event)
        return {"value": event.content().get("value")}

    def _candidate(self) -> Entry | None:
        return self._history.inbox.first(self.event)

    def _came(self) -> bool:
        if verdict := self._history.get(self.id):
            return bool(verdict.content().get("value"))
        event, expiry = self._candidate(), self.timer.position()
        return event is not None and (not expiry or position_of(event) < expiry)
