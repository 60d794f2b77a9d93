"""The requests by which a follower goes on from its saved position, and saves it as it goes."""

import math
import time
from typing import Any

from . import request
from ._naming import characters_of
from .values import Page, Position

# A follower that finds nothing must still save now and then, or the retention would pass its position.
_IDLE_SAVING_SECONDS = 60.0
# After a save has timed out, the follower reads on. There may be no room, and trims may be waiting for it.
# Further saves then get only this long, until one succeeds.
_BRIEF_SECONDS = 1.0
# Once such a save has timed out too, a follower that is behind makes none for this long.
_PAUSE_SECONDS = 10.0


class SavedPosition:
    def __init__(self, name: str, tag: str | None, prefix: str, share: tuple[int, int]) -> None:
        self._parameters = {
            "name": name,
            "tag": tag,
            "prefix": characters_of(prefix) or None,
            "share": "/".join(map(str, share)),
        }
        self._saved_at = -math.inf
        self._before_batch: int | None = None  # The number before an atomic batch that hasn't ended yet.
        self._seq = 0  # As far as it has been saved.
        self._timeout: float | None = None
        self._paused_until = -math.inf

    def load(self) -> request.Request[Any]:
        return request.api("GET", "/v1/positions", self._parameters)

    def note_saved(self, seq: int) -> None:
        self._seq, self._timeout, self._paused_until = seq, None, -math.inf

    def save_after(self, page: Page) -> request.Request[Any] | None:
        """None if the page isn't worth it. Saving is a record too, which mustn't lead to another."""
        for record in page.records:
            if not record.batch_continues:
                self._before_batch = None
            elif self._before_batch is None:
                self._before_batch = record.seq - 1
        seq = page.next if self._before_batch is None else self._before_batch
        has_news = any(not record.id.startswith("$position/") for record in page.records)
        now = time.monotonic()
        if seq <= self._seq or now < self._saved_at + (0 if has_news else _IDLE_SAVING_SECONDS):
            return None
        if page.more and now < self._paused_until:
            return None
        self._saved_at = now
        return request.api("PUT", "/v1/positions", {**self._parameters, "seq": seq}, timeout=self._timeout)

    def put_off(self) -> None:
        if self._timeout:
            self._paused_until = time.monotonic() + _PAUSE_SECONDS
        self._saved_at, self._timeout = -math.inf, _BRIEF_SECONDS


def position_of(answer: dict[str, Any]) -> Position:
    return Position(
        answer["seq"], answer.get("lag", 0), answer.get("lag_ms", 0) / 1000, answer.get("trimmed", False)
    )
