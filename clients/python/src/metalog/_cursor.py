"""Turns one long read into pages that skip and repeat nothing, whichever engines serve them."""

from typing import Any

from . import _wire, request
from ._position import SavedPosition
from .errors import MetalogError
from .values import Page

FOLLOW_WAIT_SECONDS = 30.0
# A waiting scan passes over other records inside its engine, and a trim may take those. Only an answer tells
# the follower how far it has got, which it needs when that engine goes.
_SCAN_WAIT_SECONDS = 1.0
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
        position: str | None = None,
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
        self._wait = FOLLOW_WAIT_SECONDS if prefix == "" and share == (0, 1) else _SCAN_WAIT_SECONDS
        self._position = None if position is None else SavedPosition(position, tag, prefix, share)
        # It loads or saves the position before its next read, and so after its last records were handled.
        self._errand = self._position.load() if self._position else None

    def next_read(self) -> request.Request[Any]:
        if self._errand:
            return self._errand
        read = request.read(
            self._tag,
            after=self._after,
            upto=self._upto,
            limit=min(self._page_size, self._left),
            backward=self._backward,
            wait=self._wait if self._waits and self._upto is None else 0,
            prefix=self._prefix,
            share=self._share,
            batches=self._batches,
        )
        read.paged = True
        if self._waits and self._tag is not None:
            read.kind = _wire.FOLLOW  # In an empty log, its position is still 0.
        return read

    def advance(self, result: Any) -> Page | None:
        if self._position and self._errand:
            self._errand = None
            self._position.note_saved(result["seq"])
            self._after = self._after if self._waits else max(self._after, result["seq"])
            return None
        page: Page = result
        self._waits = self._follows
        self._left -= len(page.records)
        if self._backward:
            self._upto = page.next
        else:
            self._after = page.next
            self._upto = None if self._follows else page.upto
        ended = self._upto is not None and (not page.more or self._after >= self._upto)
        self.done = ended or self._left <= 0
        self._errand = self._position.save_after(page) if self._position else None
        return page

    def outlasts(self, error: MetalogError) -> bool:
        goes_on = self._waits and error.retry
        if goes_on and self._position and self._errand:
            self._position.put_off()
            self._errand = None
        return goes_on
