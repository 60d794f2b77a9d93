"""Turns one long read into pages that skip and repeat nothing, whichever engines serve them."""

from . import request
from .errors import MetalogError
from .values import Page, Record

FOLLOW_WAIT_SECONDS = 30.0
OUTAGE_PAUSE_SECONDS = 0.1


class Cursor:
    def __init__(
        self,
        tag: str | None,
        after: int,
        upto: int | None = None,
        limit: int | None = None,
        backward: bool = False,
        *,
        page_size: int,
        follows: bool = False,
        prefix: str = "",
        share: tuple[int, int] = (0, 1),
        batches: bool = False,
    ) -> None:
        self.done = False
        self._tag = tag
        self._after = after
        self._upto = upto
        self._left = 1 << 63 if limit is None else request.checked_number("limit", limit)
        self._backward = backward
        self._page_size = max(request.checked_number("page_size", page_size), 1)
        self._follows = follows
        self._prefix = prefix
        self._share = share
        self._batches = batches
        # A follower's first read doesn't wait, so that a cluster that can't be reached is reported promptly.
        self._waits = False

    def next_read(self) -> request.Request[Page]:
        read = request.read(
            self._tag,
            after=self._after,
            upto=self._upto,
            limit=min(self._page_size, self._left),
            backward=self._backward,
            wait=FOLLOW_WAIT_SECONDS if self._waits else 0,
            prefix=self._prefix,
            share=self._share,
            batches=self._batches,
        )
        read.paged = True
        return read

    def advance(self, page: Page) -> list[Record]:
        self._waits = self._follows
        self._left -= len(page.records)
        if self._backward:
            self._upto = page.next
        else:
            self._after = page.next
            self._upto = None if self._follows else page.upto
        ended = self._upto is not None and (not page.more or self._after >= self._upto)
        self.done = ended or self._left <= 0
        return page.records

    def outlasts(self, error: MetalogError) -> bool:
        return self._waits and error.retry
