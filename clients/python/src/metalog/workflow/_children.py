"""The operations with which one workflow starts another, and awaits its result."""

from itertools import chain, count
from typing import Any

from ..errors import MetalogError, Trimmed
from ..values import Entry
from ._cluster_keys import has_own_key
from ._code_check import CodeCheck
from ._entries import FORMAT_6, START, log
from ._errors import StartInDoubt, TerminalError
from ._history import History
from ._interruption import Interruption
from ._io import Io
from ._operations import Operation
from ._parents import CHILD_PREFIX
from ._recorder import Recorder
from ._signalling import is_repeat
from ._starting import append_start, check_has_begun, input_of, start_records
from ._steps import Step
from ._timer import Position, position_of
from ._values import Content, decode, encode


def _note_of(history: History, child: str) -> str:
    key = history.key_of(f"child/{child}")
    start = history.get(f"start/{key}")
    return CHILD_PREFIX + ((start and start.text("nonce")) or key)


def answer_of_start(child: str, recorded: bool | None) -> bool:
    if recorded is None:
        raise StartInDoubt(
            f"{child} has lost records, so it can't be started, and it is unknown whether it has run: "
            "catch StartInDoubt, and go on without it or start another ID"
        )
    return recorded


class Start(Step):
    """The child's start also carries the parent's tag. So it isn't repeated, though the child is trimmed."""

    def __init__(
        self, recorder: Recorder, interruption: Interruption, child: str, input: Any, awaited: bool
    ) -> None:
        history = recorder.history
        self._nonce = history.key_of(f"{'child' if awaited else 'start'}/{child}")
        super().__init__(recorder, interruption, f"start/{self._nonce}", str, retries=0)
        self._child = child
        self._awaited = awaited
        fields = recorder.restore_marks()
        fields |= {it: history.start[it] for it in ("fair_key", "traceparent") if it in history.start}
        key = history.step_key(self.id) if has_own_key(history.start) else history.start.get("key")
        self._input = decode(encode(input_of(input, key) | fields))  # The workflow may yet change its own.
        self._began_after = 0
        self._was_erased = False

    def begin(self, code: CodeCheck) -> None:
        super().begin(code)
        recorded = self._history.get(self.id)
        outcome = recorded.content() if recorded else {"value": True}
        self._began_after = outcome.get("seq", code.horizon + 1) - 1
        if outcome.get("value"):
            self._has_record()  # A signal to the child must not take the start's tombstone for its own.

    def _records(self) -> list[Entry]:
        """A child of an earlier workflow with this one's ID may have left its note here."""
        history = self._history
        nonces = chain([self._nonce], (f"{self._nonce}/{number}" for number in count(2)))
        nonce = next(it for it in nonces if not history.get(CHILD_PREFIX + it))
        parent = {"parent": {"id": history.tag, "note": CHILD_PREFIX + nonce, "round": history.round}}
        return start_records(self._input | (parent if self._awaited else {}), nonce, [history.tag])

    def _has_record(self) -> bool:
        if self._was_erased or self._history.get(START, self._child):
            return True
        self._was_erased = self._history.take_tombstone(self._child, after=self._began_after) is not None
        return self._was_erased

    def _final_refusal(self, error: Exception) -> None:
        """The parent's own history shows whether it has started the child."""

    async def _call(self, io: Io) -> Any:
        refusals: list[MetalogError] = []
        while not (self._has_record() or self._history.has_ended):
            since = self._recorder.date
            try:
                is_new = await append_start(io, self._child, self._records(), since, refusals)
                # A refusal for its date says nothing of the child.
                is_late = since and not is_new and refusals[-1].code == "trimmed" and since < refusals[-1].seq
                if is_late and await self._recorder.renew_date(since):
                    continue
                await self._recorder.catch_up()
                break
            except Trimmed as error:
                if await self._recorder.renew_date(since) or self._has_record():
                    continue
                # A workflow that is forgotten has had this ID, within the time for which that counts.
                if error in refusals and is_repeat(error):
                    raise TerminalError(f"{self._child} can't be started: {error.message}") from None
                raise
        if start := self._history.get(START, self._child):
            self.fields["seq"], nonce = start.seq, start.text("nonce") or ""
            if (started := nonce.partition("/")[0] == self._nonce) and nonce != self._nonce:
                self.fields |= {"nonce": nonce, "workflow_format": FORMAT_6}
        elif not (started := self._has_record()):
            if any(it.code == "ended" and it.seq for it in refusals):
                raise TerminalError(
                    f"{self._child} has never run, and can't be started, since it has lost records"
                )
            try:
                await check_has_begun(io, self._child)
            except Trimmed as error:
                if self._awaited:
                    raise TerminalError(error.message) from None
                # The shard refuses a start so only if it doesn't know that the tag has run.
                if refusals and isinstance(refusals[-1], Trimmed):
                    return None
                log.warning("%r has started nothing: %r", self._history.tag, error.message)
        if self._awaited and not started:
            raise TerminalError(f"{self._child} had already been started, so it can't be a child")
        return started


class ChildResult(Operation):
    """It follows a start that succeeded. So if that has no record, the child was erased."""

    def __init__(self, recorder: Recorder, child: str) -> None:
        super().__init__(recorder, _note_of(recorder.history, child))
        self.child = child

    def position(self) -> Position | None:
        if note := self._history.get(self.id):
            return position_of(note)
        start = self._history.get(START, self.child)
        if not start or self._history.lost_children.get(self.child, 0) > start.seq:
            # It may have been about to give its own note. The first one counts.
            self._recorder.put(self.id, {"error": f"{self.child} was erased or trimmed before it ended"})
        return None

    def finish(self) -> Content:
        note = self._history.get(self.id)
        assert note
        return note.content()
