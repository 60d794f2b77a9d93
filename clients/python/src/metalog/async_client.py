"""The asyncio client."""

import asyncio
from collections.abc import AsyncIterator, Iterable, Sequence
from typing import TypeVar

from . import request
from ._cursor import OUTAGE_PAUSE_SECONDS, Cursor
from ._event_loop import LoopDriver
from ._handover import copies_arguments
from ._position import position_of
from ._settings import Configured
from .errors import MetalogError, client_closed
from .request import Request
from .values import Appended, Entry, HeldTag, Hold, Page, Position, Record, Release

T = TypeVar("T")


class AsyncClient(Configured):
    """An event loop's tasks share one connection, and what they start in one turn goes out in one write.

    Each loop has its own, so a client outlives `asyncio.run` and a fork. Cancelling a call stops its
    retries, but an attempt that was sent may still take effect.
    """

    def _start(self) -> None:
        self._drivers: dict[asyncio.AbstractEventLoop, LoopDriver] = {}

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """This loop's pending calls fail as `unavailable`."""
        self._closed = True
        if driver := self._drivers.pop(asyncio.get_running_loop(), None):
            driver.close()
            await asyncio.sleep(0)  # Those calls learn of it in the loop's next turn.

    async def call(self, request: Request[T]) -> T:
        if self._closed:
            raise request.failure(client_closed())
        return await self._driver().call(request)

    @copies_arguments
    async def append(
        self,
        tag: str,
        data: bytes | str,
        *,
        id: str | None = None,
        also: Sequence[str] = (),
        if_last: int | None = None,
        hold: Hold = False,
        release: Release = False,
        timeout: float | None = None,
    ) -> Appended:
        """Appends once for each (tag, id). With `if_last`, only if that is the tag's last (0: none).

        After `hold`, trims pass over the tag's records, until one passes a record that has `release`.
        """
        return await self.call(
            request.append(
                tag, data, id=id, also=also, if_last=if_last, hold=hold, release=release, timeout=timeout
            )
        )

    @copies_arguments
    async def append_batch(
        self,
        tag: str,
        entries: Iterable[Entry],
        *,
        if_last: int | None = None,
        hold: Hold = False,
        release: Release = False,
        timeout: float | None = None,
    ) -> Appended:
        """Appends all the entries or none, numbered in a row."""
        return await self.call(
            request.append_batch(tag, entries, if_last=if_last, hold=hold, release=release, timeout=timeout)
        )

    async def read(
        self,
        tag: str | None = None,
        *,
        after: int = 0,
        upto: int | None = None,
        limit: int = 1000,
        backward: bool = False,
        wait: float = 0,
        prefix: str = "",
        share: tuple[int, int] = (0, 1),
        batches: bool = False,
        timeout: float | None = None,
    ) -> Page:
        """One page of (after, upto], of a tag or the whole log. If there is nothing, waits up to `wait`.

        Without a tag, `prefix` and `share` (index, count) choose a part of the log, and `batches` fills in
        each record's `batch_continues`.
        """
        return await self.call(
            request.read(
                tag,
                after=after,
                upto=upto,
                limit=limit,
                backward=backward,
                wait=wait,
                prefix=prefix,
                share=share,
                batches=batches,
                timeout=timeout,
            )
        )

    async def latest(
        self, tag: str | None = None, *, upto: int | None = None, timeout: float | None = None
    ) -> Record | None:
        """The last record of a tag, or of the whole log."""
        return await self.call(request.latest(tag, upto=upto, timeout=timeout))

    async def by_id(self, tag: str, id: str, *, timeout: float | None = None) -> Record | None:
        """The record with this home tag and request ID."""
        return await self.call(request.by_id(tag, id, timeout=timeout))

    async def by_seq(self, seq: int, *, timeout: float | None = None) -> Record | None:
        """The record with this sequence number."""
        return await self.call(request.by_seq(seq, timeout=timeout))

    async def tail(self, *, timeout: float | None = None) -> int:
        """The last sequence number."""
        return await self.call(request.tail(timeout=timeout))

    async def trim(
        self, before: int, *, forget: bool = False, wait: bool = False, timeout: float | None = None
    ) -> None:
        """Deletes the records below `before`.

        `forget` makes wholly trimmed tags new again, once the cluster's `retention.ids` has passed. With
        `wait` it returns only then.
        """
        if not (forget and wait):
            return await self.call(request.trim(before, forget=forget, timeout=timeout))
        # All the polls are one request, so an error remembers that an earlier one has had its effect.
        forgetting = request.forget(before, timeout=timeout)
        while not await self.call(forgetting):
            await asyncio.sleep(request.PURGE_PAUSE_SECONDS)

    async def release(
        self, tag: str, *, before: int | None = None, upto: int | None = None, timeout: float | None = None
    ) -> None:
        """Ends the tag's hold. With `before` it goes on, and gives up only the records below that.

        It touches no hold after `upto`, which is by default the tail that it first reads.
        """
        await self.call(request.release(tag, before=before, upto=upto, timeout=timeout))

    async def erase(
        self, tag: str, *, upto: int | None = None, wait: bool = False, timeout: float | None = None
    ) -> None:
        """Removes the data of the records with this home tag, for good. It needs the admin right.

        It spares those after `upto`, which is by default the tail that it first reads.
        With `wait` it returns only once no storage node's disk has the data, however long that takes.
        """
        erasing = request.Erasing(tag, upto, wait, self._settings.timeout if timeout is None else timeout)
        while not erasing.is_over(await self.call(erasing.request)):
            await asyncio.sleep(request.PURGE_PAUSE_SECONDS)

    async def held(self, prefix: str = "") -> AsyncIterator[HeldTag]:
        """The held tags that begin with `prefix`, in no useful order."""
        cursor: str | None = ""
        while cursor is not None:
            page = await self.call(request.held(prefix, cursor=cursor))
            cursor = page.cursor
            for tag in page.tags:
                yield tag

    def records(
        self,
        tag: str | None = None,
        *,
        after: int = 0,
        upto: int | None = None,
        limit: int | None = None,
        backward: bool = False,
        page_size: int = 10_000,
        prefix: str = "",
        share: tuple[int, int] = (0, 1),
        batches: bool = False,
    ) -> AsyncIterator[Record]:
        """The records of (after, upto], all from the snapshot of the first page."""
        cursor = Cursor(
            tag,
            after,
            upto,
            limit,
            backward,
            page_size=page_size,
            prefix=prefix,
            share=share,
            batches=batches,
        )
        return self._records_of(self._pages(cursor))

    def follow(
        self,
        tag: str | None = None,
        *,
        after: int = 0,
        page_size: int = 1000,
        prefix: str = "",
        share: tuple[int, int] = (0, 1),
        batches: bool = False,
        position: str | None = None,
    ) -> AsyncIterator[Record]:
        """The records after `after`, and then each new one. Once it has begun, it outlasts any outage.

        With the name of a `position`, it saves how far you have got, and goes on from there next time.
        """
        return self._records_of(
            self.follow_pages(
                tag,
                after=after,
                page_size=page_size,
                prefix=prefix,
                share=share,
                batches=batches,
                position=position,
            )
        )

    def follow_pages(
        self,
        tag: str | None = None,
        *,
        after: int = 0,
        page_size: int = 1000,
        prefix: str = "",
        share: tuple[int, int] = (0, 1),
        batches: bool = False,
        position: str | None = None,
    ) -> AsyncIterator[Page]:
        """The pages of `follow`. Each `next` is a position to save, and a quiet tag gives empty ones."""
        return self._pages(
            Cursor(
                tag,
                after,
                page_size=page_size,
                follows=True,
                prefix=prefix,
                share=share,
                batches=batches,
                position=position,
            )
        )

    async def position(self, name: str, *, timeout: float | None = None) -> Position:
        """How far the follower with this saved position has got, and how far it is behind."""
        return position_of(
            await self.call(request.api("GET", "/v1/positions", {"name": name}, timeout=timeout))
        )

    @staticmethod
    async def _records_of(pages: AsyncIterator[Page]) -> AsyncIterator[Record]:
        async for page in pages:
            for record in page.records:
                yield record

    async def _pages(self, cursor: Cursor) -> AsyncIterator[Page]:
        while not cursor.done:
            try:
                result = await self.call(cursor.next_read())
            except MetalogError as error:
                if not cursor.outlasts(error):
                    raise
                await asyncio.sleep(OUTAGE_PAUSE_SECONDS)
            else:
                if (page := cursor.advance(result)) is not None:
                    yield page

    def _driver(self) -> LoopDriver:
        loop = asyncio.get_running_loop()
        driver = self._drivers.get(loop)
        if driver is None:
            for ended in [other for other in list(self._drivers) if other.is_closed()]:
                if unused := self._drivers.pop(ended, None):
                    unused.close_sockets()
            driver = self._drivers[loop] = LoopDriver(self._settings, loop)
        return driver
