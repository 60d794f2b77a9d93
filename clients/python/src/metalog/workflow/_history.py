"""A workflow's records, as far as this run has read them. docs/workflows.md describes their form."""

import contextlib
import hashlib
import json
import time
from collections.abc import Callable
from typing import Any

from .. import request
from .._cursor import FOLLOW_WAIT_SECONDS, OUTAGE_PAUSE_SECONDS, Cursor
from ..errors import Conflict, IdReused, MetalogError, Trimmed
from ..values import Page
from ._io import Io

SIGNAL_PREFIX = "signal/"


def encode(content: dict[str, Any]) -> bytes:
    return json.dumps(content, separators=(",", ":"), allow_nan=False).encode()


def key_of(tag: str, id: str) -> str:
    """The same in every run, in both SDKs, and different for each (tag, id)."""
    home = tag.encode()
    return hashlib.sha256(bytes([len(home)]) + home + id.encode()).hexdigest()[:32]


class History:
    def __init__(self, io: Io, tag: str) -> None:
        self.tag = tag
        self._io = io
        # Records of other home tags are here too, if they carry this one, and may have the same IDs.
        self._records: dict[tuple[str, str], bytes] = {}
        self._events: dict[str, list[Any]] = {}
        self._last = 0  # The last record that carries the tag.
        self._read_upto = 0

    def has(self, tag: str, id: str) -> bool:
        return (tag, id) in self._records

    def content(self, id: str) -> dict[str, Any]:
        content: dict[str, Any] = json.loads(self._records[self.tag, id])
        return content

    def events(self, name: str) -> list[Any]:
        return self._events.get(name, [])

    async def catch_up(self) -> None:
        cursor = Cursor(self.tag, self._read_upto, page_size=10_000)
        while not cursor.done:
            page = await self._io.call(cursor.next_read())
            cursor.advance(page)
            self._add_page(page)

    async def wait_until(self, ready: Callable[[], bool], deadline: float) -> bool:
        """Reads on, through any outage, until `ready` or the Unix time `deadline`."""
        while not ready():
            wait = min(max(deadline - time.time(), 0), FOLLOW_WAIT_SECONDS)
            if not wait:
                await self.catch_up()
                return ready()
            try:
                page = await self._io.call(request.read(self.tag, after=self._read_upto, wait=wait))
            except MetalogError as error:
                if not error.retry:
                    raise
                await self._io.sleep(OUTAGE_PAUSE_SECONDS)
            else:
                self._add_page(page)
        return True

    async def record(self, id: str, content: dict[str, Any]) -> None:
        """Afterwards the history has this ID, with this content or with that of a twin that came first."""
        data = encode(content)
        if await self._extend(id, data):
            return
        await self.catch_up()
        if not self.has(self.tag, id):
            await self.record_at(self.tag, id, data)

    async def record_at(self, tag: str, id: str, data: bytes) -> None:
        """Like `record`, for any home tag, and with no condition that a busy tag could keep failing."""
        also = () if tag == self.tag else (self.tag,)
        with contextlib.suppress(IdReused):
            await self._io.call(request.append(tag, data, id=id, also=also))
        await self.catch_up()
        if not self.has(tag, id):
            raise self._forgotten()

    async def _extend(self, id: str, data: bytes) -> bool:
        """The usual case, in one round trip. The condition shows that nothing was missed: not even a twin's
        record that has since been trimmed, and no longer guards its ID."""
        last = self._last
        try:
            appended = await self._io.call(request.append(self.tag, data, id=id, if_last=last))
        except IdReused:
            return False
        except Conflict as conflict:
            if conflict.seq < last:
                raise self._forgotten() from None
            return False
        if not appended.duplicate:
            self._add(appended.seq, self.tag, id, data)
        return not appended.duplicate

    def _forgotten(self) -> Trimmed:
        return Trimmed("trimmed", f"the history of {self.tag} was trimmed and forgotten while it ran")

    def _add_page(self, page: Page) -> None:
        for record in page.records:
            self._add(record.seq, record.tag, record.id, record.data)
        self._read_upto = max(self._read_upto, page.next)

    def _add(self, seq: int, tag: str, id: str, data: bytes) -> None:
        if seq <= self._read_upto:
            return
        self._last = self._read_upto = seq
        self._records.setdefault((tag, id), data)
        if tag == self.tag and id.startswith(SIGNAL_PREFIX):
            self._add_event(data)

    def _add_event(self, data: bytes) -> None:
        try:
            content = json.loads(data)
        except ValueError:
            return  # Anyone who may append could have written it, and it must not wedge the workflow.
        if isinstance(content, dict) and isinstance(content.get("event"), str):
            self._events.setdefault(content["event"], []).append(content.get("value"))
