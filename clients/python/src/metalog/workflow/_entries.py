"""One record of a workflow's history, and the IDs that records have. docs/formats/workflows.md lists them."""

import hashlib
import logging
from typing import NamedTuple

from ..errors import Trimmed
from ._errors import HistoryMismatch
from ._values import Content, decode

# A record names the oldest format whose readers do right by it, so that releases can run side by side.
FORMAT = 2
NEWEST_FORMAT = 3
SIGNAL_PREFIX = "signal/"
# The dispatcher reads the records that have these IDs, and the result.
NOTE_PREFIXES = (SIGNAL_PREFIX, "workflow/")
START = "workflow/start"
CANCEL = "workflow/cancel"
SUSPEND_PREFIX = "workflow/suspend/"
FAILURE_PREFIX = "workflow/failure/"
TOMBSTONE_ID = "$erased"

log = logging.getLogger("metalog.workflow")


def key_of(tag: str, id: str) -> str:
    """The same in every run, in both SDKs, and different for each (tag, id)."""
    home = tag.encode()
    return hashlib.sha256(bytes([len(home)]) + home + id.encode()).hexdigest()[:32]


def is_timer(id: str) -> bool:
    return id.startswith(("sleep/", "deadline/"))


def forgotten(tag: str) -> Trimmed:
    return Trimmed("trimmed", f"the history of {tag} was trimmed or erased while it ran")


class Entry(NamedTuple):
    seq: int
    tag: str
    id: str
    time: int
    data: bytes

    def content(self) -> Content:
        try:
            return decode(self.data)
        except ValueError as problem:
            raise HistoryMismatch(f"the record {self.id!r} of {self.tag} is unreadable: {problem}") from None

    def text(self, field: str) -> str | None:
        """For a record that anyone may have written, and that must not wedge the workflow."""
        try:
            value = decode(self.data).get(field)
        except ValueError:
            return None
        return value if isinstance(value, str) else None

    def due(self) -> float:
        """The log's time at which a timer ends. Format 1 has only the writer's own clock."""
        content = self.content()
        return float(self.time + content["ms"] if "ms" in content else content["value"])
