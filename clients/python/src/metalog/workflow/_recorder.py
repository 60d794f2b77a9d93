"""Moves a workflow's records between the log and its History."""

from collections import Counter, defaultdict

from .. import request, values
from .._cursor import FOLLOW_WAIT_SECONDS, OUTAGE_PAUSE_SECONDS, Cursor
from ..errors import Conflict, IdReused, MetalogError, Trimmed
from ..values import Appended, Hold, Page
from ._checkpoints import Checkpoint, find_checkpoint
from ._history import Entry, History, forgotten, is_timer
from ._io import Io
from ._values import Content, encode

# With the largest record on top, and their names, a batch stays within the log's limit.
_BATCH_BYTES = 512 << 10
_TAGS_AT_ONCE = 256


class Recorder:
    """`put` queues a record, and `flush` appends what is queued. Call `flush` from one place at a time."""

    def __init__(self, io: Io, tag: str, hold: bool = True) -> None:
        self.history = History(tag)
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

    async def release_earlier_rounds(self) -> None:
        if self.history.round and not self.history.has_ended():
            await self._io.call(request.release(self.history.tag, before=self.history.first))

    async def end_round(self, result: Content, taken: Counter[str]) -> None:
        """Records the result or a checkpoint, unless a twin does."""
        value = result.get("value")
        if not isinstance(value, Checkpoint):
            self.put("result", result)
            return await self.flush()
        await self.flush()
        # A checkpoint sums up all that precedes it, so it has a condition.
        while not self.history.has_ended():
            await self._extend({"checkpoint": encode(self.history.checkpoint(value.state, taken))})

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

    async def flush(self) -> None:
        while self._queued:
            await self.flush_some()

    async def flush_some(self) -> None:
        """Appends a batch for each home tag, so that a wide fan-out costs few appends and few reads."""
        batches = self._batches()
        if list(batches) == [self.history.tag]:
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
        if self.history.has_ended():
            self._queued.clear()
        batches: defaultdict[str, dict[str, bytes]] = defaultdict(dict)
        size = 0
        for (tag, id), data in self._queued.items():
            batches[tag][id] = data
            size += len(data) + request.MAX_ID_BYTES + 2 * request.MAX_TAG_BYTES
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
        else:
            await self.catch_up()
        return not all((history.tag, id) in self._queued for id in batch)

    async def _append(self, tag: str, batch: dict[str, bytes], if_last: int | None = None) -> Appended | None:
        own = tag == self.history.tag
        also = () if own else (self.history.tag,)
        # A signal may be its workflow's first record, but must not hold one that has ended.
        hold: Hold = self._hold and "input" in batch if own else "if_new"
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
