"""A step calls a function until that gives an outcome, or a cancel stops it."""

import asyncio
import contextvars
import os
from collections.abc import Callable
from typing import Any

from .. import request
from ._code_check import CodeCheck
from ._errors import Cancelled, as_childs, recorded_form
from ._io import Io
from ._operations import Recorded
from ._recorder import Recorder
from ._twins import Twins
from ._values import Content, encode

_DEFAULT_RETRIES = 3
_MAX_FAILURE_CHARACTERS = 1000
_FIRST_RETRY_SECONDS = 0.1
_LONGEST_RETRY_SECONDS = 30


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
        self.follows_cancel = False  # Whether its branch began it upon the cancel.
        self.is_marked_cancellable = False
        self.is_refused = False  # It began after the cancel was given, and gets that all the same.
        self.twins: Twins | None = None
        self.caller: Step | None = None
        self.call: object = None  # It stands for the latest call of the function.
        self._fn = fn
        self._retries = retries if retries is not None else attempts or _DEFAULT_RETRIES
        self._attempts = attempts
        self._reached_at = 0
        self._is_spoiled = False

    def begin(self, code: CodeCheck) -> None:
        super().begin(code)
        self._reached_at = max(code.horizon, self._history.began)

    def spoil(self) -> None:
        """The run has refused its function an operation, so whatever that gives now is no outcome."""
        self._is_spoiled = True
        if self.caller:
            self.caller.spoil()

    def is_needed(self) -> bool:
        return not (self.dropped or self._is_spoiled or self._history.has_ended or self.position())

    def is_cancelled(self) -> bool | None:
        """Whether the function must not be called. None until a queued record has settled that."""
        cancel = self._history.cancel
        if not (cancel and self.twins and self._may_be_stopped()):
            return self.is_refused
        # A workflow that runs itself has no dispatcher to rule twins out later, so one call must do.
        if self._reached_at > cancel.seq or (self.call and not self._recorder.dispatch):
            return True
        may_be_calling = self.twins.may_be_calling(cancel)
        return None if may_be_calling is None else not may_be_calling

    def _may_be_stopped(self) -> bool:
        return self._history.cancel is not None and self.cancellable and not self.compensates

    async def perform(self, io: Io) -> None:
        """Calls the function until it gives an outcome, and queues that. A twin's outcome will do too."""
        pause, retries = _FIRST_RETRY_SECONDS, self._retries
        while self.is_needed():
            # A twin may have called the function already, so only a record can say that it was cancelled.
            if outcome := self._history.cancellation() if self.is_cancelled() else self._final_failure():
                return self._put(outcome)
            try:
                outcome = await self._outcome(io)
                return self._put(outcome)
            except Exception as error:
                await self._count_attempt(error)
                if final := self._final_failure():
                    return self._put(final)
                # An outcome that can't be recorded takes other code to mend, and a cancel the next run.
                gives_up = retries <= 0 or self._run_is_late() or (outcome and not self._attempts)
                if (gives_up or self._may_be_stopped()) and self.is_needed() and not self.is_cancelled():
                    raise
            if self.is_needed() and not self.is_cancelled():
                await io.sleep(pause)
            retries, pause = retries - 1, min(2 * pause, _LONGEST_RETRY_SECONDS)

    async def _outcome(self, io: Io) -> Content:
        self.call = object()
        try:
            return {"value": await self._counted_call(io)}
        except Exception as error:
            if not (content := recorded_form(error)):
                raise
        # A function that awaits another workflow's result may pass that one's cancel on.
        if self._may_be_stopped() and Cancelled.__name__ in content.get("classes", ()):
            return self._history.cancellation()
        return as_childs(content)

    async def _counted_call(self, io: Io) -> Any:
        dispatch, is_cut_short = self._recorder.dispatch, False
        if not dispatch:
            return await self._call(io)
        dispatch.open_calls += 1
        try:
            return await self._call(io)
        except asyncio.CancelledError:
            is_cut_short = not self._is_spoiled
            raise
        finally:
            dispatch.open_calls -= not is_cut_short

    def _put(self, outcome: Content) -> None:
        if self._is_spoiled:
            return
        data = encode(outcome | self.origin() | self.fields)
        if len(data) > request.MAX_DATA_BYTES:
            if self._attempts:
                request.append(self.tag, data)  # It raises the error, which counts as an attempt.
            # The function has had its effect, and a further call would only give the same.
            name, limit = self.id.removeprefix("step/"), request.MAX_DATA_BYTES
            error = f"the result of the step '{name}' takes {len(data)} bytes; the limit is {limit}"
            data = encode({"error": error} | self.origin() | self.fields)
        self._recorder.put(self.id, data)

    async def _count_attempt(self, error: Exception) -> None:
        if self._attempts and self.is_needed():
            id = f"attempt/{self._history.key_of(self.id)}/{os.urandom(8).hex()}"
            cause = f"{type(error).__name__}: {error}"
            await self._recorder.append_now(id, {"error": cause[:_MAX_FAILURE_CHARACTERS]})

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
