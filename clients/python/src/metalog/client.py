"""The blocking client."""

import time
from collections.abc import Iterable, Iterator, Sequence
from typing import TypeVar

from . import request
from ._blocking import BlockingDriver
from ._cursor import OUTAGE_PAUSE_SECONDS, Cursor
from ._interruption import raise_if_interruption
from ._position import position_of
from ._settings import Configured
from .errors import MetalogError, client_closed
from .request import Request
from .values import Appended, Entry, HeldTag, Hold, Page, Position, Record, Release

T = TypeVar("T")


class Client(Configured):
    """Any number of threads may share a client: calls that overlap get a connection each.

    It starts a thread only to look a name up, and a forked child makes its own connections.
    """

    def _start(self) -> None:
        self._drivers: list[BlockingDriver] = []
        self._idle: list[BlockingDriver] = []

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Other threads' calls fail as `unavailable`."""
        self._closed = True
        for driver in list(self._drivers):
            driver.stopping = True
        while idle := self._take_idle():
            idle.close_sockets()

    def call(self, request: Request[T]) -> T:
        if self._closed:
            raise request.failure(client_closed())
        (result,) = self.gather((request,))
        if isinstance(result, MetalogError):
            raise result
        return result

    def gather(self, requests: Iterable[Request[T]]) -> list[T | MetalogError]:
        """Pipelines the requests, which may take effect in any order. Gives each one's result or error."""
        if self._closed:
            raise client_closed()
        driver = self._take_idle() or self._new_driver()
        try:
            results = driver.run(requests)
        except BaseException:
            driver.close_sockets()
            self._drivers.remove(driver)
            raise
        self._idle.append(driver)
        if self._closed:
            self.close()
        return results

    def append(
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
        return self.call(
            request.append(
                tag, data, id=id, also=also, if_last=if_last, hold=hold, release=release, timeout=timeout
            )
        )

    def append_batch(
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
        return self.call(
            request.append_batch(tag, entries, if_last=if_last, hold=hold, release=release, timeout=timeout)
        )

    def read(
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
        return self.call(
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

    def latest(
        self, tag: str | None = None, *, upto: int | None = None, timeout: float | None = None
    ) -> Record | None:
        """The last record of a tag, or of the whole log."""
        return self.call(request.latest(tag, upto=upto, timeout=timeout))

    def by_id(self, tag: str, id: str, *, timeout: float | None = None) -> Record | None:
        """The record with this home tag and request ID."""
        return self.call(request.by_id(tag, id, timeout=timeout))

    def by_seq(self, seq: int, *, timeout: float | None = None) -> Record | None:
        """The record with this sequence number."""
        return self.call(request.by_seq(seq, timeout=timeout))

    def tail(self, *, timeout: float | None = None) -> int:
        """The last sequence number."""
        return self.call(request.tail(timeout=timeout))

    def trim(
        self, before: int, *, forget: bool = False, wait: bool = False, timeout: float | None = None
    ) -> None:
        """Deletes the records below `before`.

        `forget` makes wholly trimmed tags new again, once the cluster's `retention.ids` has passed. With
        `wait` it returns only then.
        """
        if not (forget and wait):
            return self.call(request.trim(before, forget=forget, timeout=timeout))
        # All the polls are one request, so an error remembers that an earlier one has had its effect.
        forgetting = request.forget(before, timeout=timeout)
        while not self.call(forgetting):
            time.sleep(request.PURGE_PAUSE_SECONDS)

    def release(
        self, tag: str, *, before: int | None = None, upto: int | None = None, timeout: float | None = None
    ) -> None:
        """Ends the tag's hold. With `before` it goes on, and gives up only the records below that.

        It touches no hold after `upto`, which is by default the tail that it first reads.
        """
        self.call(request.release(tag, before=before, upto=upto, timeout=timeout))

    def erase(
        self, tag: str, *, upto: int | None = None, wait: bool = False, timeout: float | None = None
    ) -> None:
        """Removes the data of the records with this home tag, for good. It needs the admin right.

        It spares those after `upto`, which is by default the tail that it first reads.
        With `wait` it returns only once no storage node's disk has the data, however long that takes.
        """
        erasing = request.Erasing(tag, upto, wait, self._settings.timeout if timeout is None else timeout)
        while not erasing.is_over(self.call(erasing.request)):
            time.sleep(request.PURGE_PAUSE_SECONDS)

    def held(self, prefix: str = "") -> Iterator[HeldTag]:
        """The held tags that begin with `prefix`, in no useful order."""
        cursor: str | None = ""
        while cursor is not None:
            tags, cursor = self.call(request.held(prefix, cursor=cursor))
            yield from tags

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
    ) -> Iterator[Record]:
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
    ) -> Iterator[Record]:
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
    ) -> Iterator[Page]:
        """The pages of `follow`, and a quiet tag gives empty ones.

        Each `next` is a position to save, unless the last record so far has `batch_continues`.
        """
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

    def position(self, name: str, *, timeout: float | None = None) -> Position:
        """How far the follower with this saved position has got, and how far it is behind."""
        return position_of(self.call(request.api("GET", "/v1/positions", {"name": name}, timeout=timeout)))

    @staticmethod
    def _records_of(pages: Iterator[Page]) -> Iterator[Record]:
        for page in pages:
            yield from page.records

    def _pages(self, cursor: Cursor) -> Iterator[Page]:
        while not cursor.done:
            try:
                result = self.call(cursor.next_read())
            except MetalogError as error:
                if not cursor.outlasts(error):
                    raise
                time.sleep(OUTAGE_PAUSE_SECONDS)
            else:
                if (page := cursor.advance(result)) is not None:
                    yield page

    def _take_idle(self) -> BlockingDriver | None:
        try:
            return self._idle.pop()
        except IndexError as error:
            raise_if_interruption(error)
            return None

    def _new_driver(self) -> BlockingDriver:
        driver = BlockingDriver(self._settings)
        self._drivers.append(driver)
        return driver
