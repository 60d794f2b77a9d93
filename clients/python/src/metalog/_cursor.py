"""Turns one long read into pages that skip and repeat nothing, whichever engines serve them."""

from typing import Any

from . import _wire, request
from ._position import SavedPosition
from .errors import MetalogError, Trimmed
from .values import Page, Record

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
        self._continues = False  # The tag's page before has said `more`.
        self._verifies = False  # It looks whether the last record that it has given is still there.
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
            limit=1 if self._verifies else min(self._page_size, self._left),
            backward=self._backward,
            wait=self._wait if self._waits and self._upto is None else 0,
            prefix=self._prefix,
            share=self._share,
            batches=self._batches,
        )
        read.paged = True
        # A plain read would take a tag that was forgotten past the follower's position for a new one.
        if self._follows and self._tag is not None and self._upto is None and (self._waits or self._after):
            read.kind = _wire.FOLLOW
        elif self._continues:
            read.kind = _wire.READ  # `advance` can tell exactly.
        return read

    def advance(self, result: Any) -> list[Record]:
        if self._errand:
            self._errand = None
            self._after = self._after if self._waits else max(self._after, result["seq"])
            return []
        page: Page = result
        if self._verifies or (self._continues and not page.records):
            self._look_for_forgetting(page)
            return []
        self._waits = self._follows
        self._continues = page.more and self._tag is not None
        self._left -= len(page.records)
        if self._backward:
            self._upto = page.next
        else:
            self._after = page.next
            self._upto = None if self._follows and not self._continues else page.upto
        ended = self._upto is not None and (not page.more or self._after >= self._upto)
        self.done = ended or self._left <= 0
        self._errand = self._position.save_after(page) if self._position else None
        return page.records

    def _look_for_forgetting(self, page: Page) -> None:
        """A forgotten tag reads as empty. Only going backward may a page after `more` be so by itself."""
        if page.records:
            self.done = True
        elif self._backward and not self._verifies:
            self._verifies, self._upto = True, page.upto + 1
        else:
            raise Trimmed("trimmed", "the tag was forgotten while it was being read", seq=page.upto + 1)

    def outlasts(self, error: MetalogError) -> bool:
        return self._waits and error.retry
