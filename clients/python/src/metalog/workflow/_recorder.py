"""Moves a workflow's records between the log and its History."""

import contextlib
from collections import Counter

from .. import request, values
from .._cursor import FOLLOW_WAIT_SECONDS, OUTAGE_PAUSE_SECONDS, Cursor
from ..errors import Conflict, IdReused, MetalogError, Trimmed
from ..values import Appended, Hold, Page
from ._checkpoints import Checkpoint, find_checkpoint
from ._dispatch import Dispatch
from ._history import SIGNAL_PREFIX, SUSPEND_PREFIX, Entry, History, forgotten, is_timer
from ._io import Io
from ._values import Content, encode

# With the largest record on top, and their names, a batch stays within the log's limit.
_BATCH_BYTES = 512 << 10
_NAME_BYTES = request.MAX_ID_BYTES + 2 * request.MAX_TAG_BYTES
_TAGS_AT_ONCE = 256


class Recorder:
    """`put` queues a record, and `flush` appends what is queued. Call `flush` from one place at a time."""

    def __init__(self, io: Io, tag: str, hold: bool = True, dispatch: Dispatch | None = None) -> None:
        self.history = History(tag)
        self.dispatch = dispatch
        self._hold = hold
        self._io = io
        self._queued: dict[tuple[str, str], bytes] = {}
        self._read_upto = 0
        self._last_read = 0

    def has_queued(self) -> bool:
        return bool(self._queued)

    def put(self, id: str, content: Content, tag: str | None = None) -> None:
        """After `flush` the history has this ID, with this content or with that of a twin that came first."""
        if not self.history.get(id, tag):
            self._queued.setdefault((tag or self.history.tag, id), encode(content))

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
        history = History(self.history.tag, await find_checkpoint(self._io, self.history.tag))
        if history.round <= self.history.round:
            return False
        self.history, self._read_upto, self._last_read = history, history.first - 1, 0
        self._queued.clear()
        return True

    async def hold_format_1(self) -> None:
        """Its input didn't hold the tag. The condition keeps this from following a twin's result."""
        history = self.history
        while self._hold and "workflow_format" not in history.start:
            if history.get("hold") or history.has_ended:
                return
            await self._extend({"hold": b"{}"})

    async def release_earlier_rounds(self) -> None:
        if self.history.round and not self.history.has_ended and not self.history.was_suspended:
            await self._io.call(request.release(self.history.tag, before=self.history.first))

    async def end_round(self, result: Content, taken: Counter[str], knows_of_cancel: bool) -> None:
        """Records the result or a checkpoint, unless a twin does. Nothing may be queued."""
        history, value = self.history, result.get("value")
        if isinstance(value, Checkpoint):
            # A checkpoint sums up all that precedes it, so it has a condition.
            while not history.has_ended:
                checkpoint = history.checkpoint(value.state, taken, knows_of_cancel)
                await self._extend({"checkpoint": encode(checkpoint)})
            return
        if (parent := history.start.get("parent")) and not history.knows_erased(parent["id"]):
            # Nothing runs a workflow after its result, so the parent is told first. Twins agree by that note.
            self.put(parent["note"], result, parent["id"])
            await self.flush()
            note = history.get(parent["note"], parent["id"])
            result = note.content() if note else result
        self.put("result", result)
        await self.flush()

    async def suspend(self, content: Content, last: int) -> bool:
        """Leaves the workflow to the dispatcher, unless a record has come after `last`."""
        if await self._append(self.history.tag, {f"{SUSPEND_PREFIX}{last}": encode(content)}, last):
            return True
        await self.catch_up()
        return False

    async def catch_up(self) -> None:
        """A tag that was trimmed and forgotten would seem to have nothing new, or only what came later. So
        this reads the last known record again."""
        known = self._last_read
        cursor = Cursor(self.history.tag, known - 1 if known else self._read_upto, page_size=10_000)
        while not cursor.done and not self.history.get("checkpoint"):
            page = await self._io.call(cursor.next_read())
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
            await self._io.call(read)
            await self.catch_up()
        except MetalogError as error:
            if not error.retry:
                raise
            await self._io.sleep(OUTAGE_PAUSE_SECONDS)

    async def await_result(self, seconds: float) -> Entry | None:
        """Waits up to `seconds`. It reads the history only to learn of checkpoints, or that it is gone."""
        tag, wait = self.history.tag, min(max(seconds, 0), FOLLOW_WAIT_SECONDS)
        read = request.by_id(tag, "result", after=self.history.last, wait=wait)
        read.paged = True
        with contextlib.suppress(Trimmed):
            if record := await self._io.call(read):
                return Entry(record.seq, tag, record.id, record.time, record.data)
        await self.open()
        return self.history.get("result")

    async def flush(self) -> None:
        while self._queued:
            await self.flush_some()

    async def flush_some(self) -> None:
        """Appends a batch for each home tag, so that a wide fan-out costs few appends and few reads."""
        batches = self._batches()
        if len(batches) == 1 and self.history.tag in batches:
            if await self._extend(batches[self.history.tag]):
                return
            batches = self._batches()
        if not batches:
            return
        # These have no condition, which a tag that gets many signals could keep failing.
        await self._io.all(self._append(tag, batch) for tag, batch in batches.items())
        await self.catch_up()
        # A batch is refused whole if a twin has appended any of it. Then that much is in the history.
        for tag, batch in batches.items():
            if all((tag, id) in self._queued for id in batch) and not self.history.get("checkpoint"):
                raise forgotten(self.history.tag)

    def _batches(self) -> dict[str, dict[str, bytes]]:
        if self.history.has_ended:
            self._queued.clear()
        batches: dict[str, dict[str, bytes]] = {}
        size = 0
        for (tag, id), data in self._queued.items():
            batches.setdefault(tag, {})[id] = data
            size += len(data) + _NAME_BYTES
            if size >= _BATCH_BYTES or len(batches) == _TAGS_AT_ONCE:
                break
        return batches

    async def _extend(self, batch: dict[str, bytes]) -> bool:
        """The usual case, in one round trip. The condition shows that nothing was missed: not even a twin's
        record that has since been trimmed, and no longer guards its ID."""
        history = self.history
        needs_times = history.needs_times() or any(map(is_timer, batch))
        appended = await self._append(history.tag, batch, history.last)
        if appended and not appended.duplicate and not needs_times:
            for seq, (id, data) in enumerate(batch.items(), appended.seq):
                self._add(Entry(seq, history.tag, id, history.time, data))
            return True
        await self.catch_up()
        return not all((history.tag, id) in self._queued for id in batch)

    async def _append(self, tag: str, batch: dict[str, bytes], if_last: int | None = None) -> Appended | None:
        own = tag == self.history.tag
        also = () if own else (self.history.tag,)
        # A signal may be its workflow's first record, but must not hold one that has ended.
        hold: Hold = self._hold and ("input" in batch or "hold" in batch)
        if not own and next(iter(batch)).startswith(SIGNAL_PREFIX):
            hold = "if_new"
        release = own and "result" in batch
        entries = [values.Entry(data, self.history.stored_id(id), also) for id, data in batch.items()]
        try:
            appended = await self._io.call(
                request.append_batch(tag, entries, if_last=if_last, hold=hold, release=release)
            )
        except IdReused:
            return None
        except Conflict as conflict:
            if if_last and conflict.seq < if_last:
                raise forgotten(tag) from None
            return None
        return appended

    def _add_page(self, page: Page) -> None:
        for record in page.records:
            own = record.tag == self.history.tag
            id = self.history.local_id(record.id, record.seq) if own else record.id
            self._add(Entry(record.seq, record.tag, id, record.time, record.data))
        self._read_upto = max(self._read_upto, page.next)

    def _add(self, entry: Entry) -> None:
        if entry.seq > self._read_upto:
            self.history.add(entry)
            self._read_upto = self._last_read = entry.seq
            self._queued.pop((entry.tag, entry.id), None)
