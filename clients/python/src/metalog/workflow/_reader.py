"""Reads a workflow's newest round from the log into its History."""

import asyncio
import contextlib

from .. import request
from .._cursor import FOLLOW_WAIT_SECONDS, OUTAGE_PAUSE_SECONDS, Cursor
from ..errors import MetalogError, Trimmed
from ..values import Page
from ._checkpoints import find_checkpoint, may_have_checkpoint
from ._entries import Entry, forgotten
from ._history import History
from ._io import Io
from ._values import Content


class Reader:
    def __init__(self, io: Io, tag: str) -> None:
        self.io = io
        self.history = History(tag)
        self._read_upto = 0
        self._last_read = 0
        self._is_reading = False
        self._read_ended: asyncio.Event | None = None  # A blocking run never has to wait for it.
        self._reads_begun = self._reads_done = 0

    def was_restored(self) -> bool:
        """Whether a restore may have lost a part of this workflow's past, so that no record's absence proves
        anything."""
        input = self.history.get("input")
        return "restored" in self.history.start or (input is not None and input.seq <= self.io.restored_at)

    def restore_marks(self) -> Content:
        """What a checkpoint or a child inherits. Earlier SDKs pass on neither, so no mark proves nothing."""
        if self.was_restored():
            return {"restored": True}
        input, start = self.history.get("input"), self.history.start
        has_past = "round" in start or input is None or bool(input.also)
        return {"whole": True} if self.io.restored_at and ("whole" in start or not has_past) else {}

    async def open_if_kept(self) -> bool:
        """False if the workflow hasn't begun, or its history is gone. A twin's checkpoints can outrun a
        search, so it is gone only if none came meanwhile."""
        tag, last = self.history.tag, None
        while True:
            try:
                await self.open()
                return bool(self.history.get("input") or self.history.get("result"))
            except Trimmed:
                before, last = last, await self._last_record()
                if last == before or (before and not await may_have_checkpoint(self.io, tag, after=before)):
                    return False

    async def open(self) -> None:
        """Reads the newest round."""
        while True:
            try:
                await self.catch_up()
            except Trimmed:
                if not await self.skip_to_checkpoint():
                    raise
                continue
            if not self.history.get("checkpoint"):
                return
            if not await self.skip_to_checkpoint():
                raise forgotten(self.history.tag)

    async def skip_to_checkpoint(self) -> bool:
        """Goes on with a later round, if there is one."""
        history = History(self.history.tag, await find_checkpoint(self.io, self.history.tag))
        if history.round <= self.history.round:
            return False
        self._begin_with(history)
        return True

    async def catch_up(self) -> None:
        """Callers that come during a read share the next. Otherwise N of them would read N² records."""
        needed = self._reads_begun + 1
        # A lock would wake them one by one, each in a round of the event loop.
        while self._is_reading and self._reads_done < needed:
            self._read_ended = self._read_ended or asyncio.Event()
            await self._read_ended.wait()
        if self._reads_done >= needed:
            return
        self._is_reading = True
        try:
            self._reads_begun += 1
            await self._read_on()
            self._reads_done = self._reads_begun
        finally:
            ended, self._read_ended, self._is_reading = self._read_ended, None, False
            if ended:
                ended.set()

    async def _read_on(self) -> None:
        """A tag that was trimmed and forgotten would seem to have nothing new, or only what came later. So
        this reads the last known record again."""
        known = self._last_read
        cursor = Cursor(self.history.tag, known - 1 if known else self._read_upto, page_size=10_000)
        while not cursor.done and not self.history.get("checkpoint"):
            page = await self.io.call(cursor.next_read())
            if known and not (page.records and page.records[0].seq == known):
                raise forgotten(self.history.tag)
            known = 0
            cursor.advance(page)
            self._add_page(page)

    async def follow(self, seconds: float = FOLLOW_WAIT_SECONDS) -> None:
        """Waits up to `seconds` for more records. An outage only makes it return without any."""
        wait = min(max(seconds, 0), FOLLOW_WAIT_SECONDS)
        read = request.read(self.history.tag, after=self._read_upto, limit=1, wait=wait)
        read.paged = True
        try:
            with contextlib.suppress(Trimmed):  # `catch_up` can tell exactly.
                await self.io.call(read)
            await self.catch_up()
        except MetalogError as error:
            if not error.retry:
                raise
            await self.io.sleep(OUTAGE_PAUSE_SECONDS)

    async def await_result(self, seconds: float) -> Entry | None:
        """Waits up to `seconds`. It reads the history only to learn of checkpoints, or that it is gone."""
        tag, wait = self.history.tag, min(max(seconds, 0), FOLLOW_WAIT_SECONDS)
        read = request.by_id(tag, "result", after=self.history.last, wait=wait)
        read.paged = True
        with contextlib.suppress(Trimmed):
            if record := await self.io.call(read):
                return Entry(record.seq, tag, record.id, record.time, record.data)
        await self.open()
        return self.history.get("result")

    def _begin_with(self, history: History) -> None:
        self.history, self._read_upto, self._last_read = history, max(history.first - 1, 0), 0

    def _add_page(self, page: Page) -> None:
        for record in page.records:
            if self.history.get("checkpoint"):
                return  # What follows is the next round's.
            if record.seq > self._read_upto:
                entry = Entry(record.seq, record.tag, record.id, record.time, record.data, record.also)
                self._add(self.history.localized(entry))
        self._read_upto = max(self._read_upto, page.next)

    def _add(self, entry: Entry) -> Entry:
        """Gives the entry as the history has it."""
        added = self.history.add(entry)
        self._read_upto = self._last_read = entry.seq
        return added

    async def _last_record(self) -> int:
        try:
            record = await self.io.call(request.latest(self.history.tag))
        except Trimmed:
            return 0
        return record.seq if record else 0
