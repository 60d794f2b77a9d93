"""The operations with which one workflow starts another, and awaits its result."""

from typing import Any

from ._errors import TerminalError
from ._history import START, History
from ._io import Io
from ._operations import Operation, Step
from ._recorder import Recorder
from ._starting import append_start, start_records
from ._timer import Position, position_of
from ._values import Content


def _note_of(history: History, child: str) -> str:
    return "workflow/child/" + history.key_of(f"child/{child}")


class Start(Step):
    """The child's start also carries the parent's tag. So it isn't repeated, though the child is trimmed."""

    def __init__(self, recorder: Recorder, child: str, input: Any, awaited: bool) -> None:
        history = recorder.history
        self._nonce = history.key_of(f"{'child' if awaited else 'start'}/{child}")
        super().__init__(recorder, f"start/{self._nonce}", str, retries=0)
        self._child = child
        self._awaited = awaited
        fields = {"parent": {"id": history.tag, "note": _note_of(history, child)}} if awaited else {}
        self._records = start_records(input, self._nonce, [history.tag], **fields)

    async def _call(self, io: Io) -> Any:
        if not self._history.get(START, self._child):
            await append_start(io, self._child, self._records)
            await self._recorder.catch_up()
        start = self._history.get(START, self._child)
        started = start is not None and start.content().get("nonce") == self._nonce
        if self._awaited and not started:
            raise TerminalError(f"{self._child} had already been started, so it can't be a child")
        return started


class ChildResult(Operation):
    def __init__(self, recorder: Recorder, child: str) -> None:
        super().__init__(recorder, _note_of(recorder.history, child))

    def position(self) -> Position | None:
        note = self._history.get(self.id)
        return position_of(note) if note else None

    def finish(self) -> Content:
        note = self._history.get(self.id)
        assert note
        return note.content()
