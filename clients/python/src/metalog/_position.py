"""The requests by which a follower goes on from its saved position, and saves it as it goes."""

import time
from typing import Any

from . import request
from .values import Page, Position

# A follower that finds nothing must still save now and then, or the retention would pass its position.
_IDLE_SAVING_SECONDS = 60.0


class SavedPosition:
    def __init__(self, name: str, tag: str | None, prefix: str, share: tuple[int, int]) -> None:
        self._parameters = {
            "name": name,
            "tag": tag,
            "prefix": prefix or None,
            "share": "/".join(map(str, share)),
        }
        self._saved_at = time.monotonic()

    def load(self) -> request.Request[Any]:
        return request.api("GET", "/v1/positions", self._parameters)

    def save_after(self, page: Page) -> request.Request[Any] | None:
        """None if the page isn't worth it. Saving is a record too, which mustn't lead to another."""
        has_news = any(not record.id.startswith("$position/") for record in page.records)
        if not has_news and time.monotonic() < self._saved_at + _IDLE_SAVING_SECONDS:
            return None
        self._saved_at = time.monotonic()
        return request.api("PUT", "/v1/positions", {**self._parameters, "seq": page.next})


def position_of(answer: dict[str, Any]) -> Position:
    return Position(
        answer["seq"], answer.get("lag", 0), answer.get("lag_ms", 0) / 1000, answer.get("trimmed", False)
    )
