"""Why an operation failed, and what became of it."""

from collections.abc import Sequence
from typing import Any, Literal

from .values import Record

Outcome = Literal["not_applied", "unknown"]


class MetalogError(Exception):
    """`outcome` is "not_applied" only if no attempt can have taken effect.

    `retry` says whether the same request may succeed later. The subclasses say what `seq` is.
    """

    def __init__(
        self, code: str, message: str, outcome: Outcome = "not_applied", retry: bool = False, seq: int = 0
    ) -> None:
        doubt = " (it may or may not have taken effect)" if outcome == "unknown" else ""
        super().__init__(f"{code}: {message}{doubt}")
        self.code = code
        self.message = message
        self.outcome = outcome
        self.retry = retry
        self.seq = seq

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.code, self.message, self.outcome, self.retry, self.seq), self.__dict__


class Conflict(MetalogError):
    """`if_last` didn't hold. `seq` is the tag's last record."""

    missing: Sequence[Record] = ()
    """All of the tag's records after `if_last`. Empty if they are many, gone or not yours to read."""


class IdReused(MetalogError):
    """The request ID was used with other content. `seq` is that record."""


class Trimmed(MetalogError):
    """A read needed a trimmed record, or a trim overtook an append. `seq` is the first that is kept."""


class BeyondTail(MetalogError):
    """A position lies beyond the log. `seq` is the tail."""


class Restored(MetalogError):
    """The log was restored, and lacks what this client has seen. Drop old numbers, and make a new client."""


_CLASSES = {
    "conflict": Conflict,
    "id_reused": IdReused,
    "trimmed": Trimmed,
    "beyond_tail": BeyondTail,
    "restored": Restored,
}


def error_for(code: str, message: str, outcome: Outcome, retry: bool, seq: int) -> MetalogError:
    return _CLASSES.get(code, MetalogError)(code, message, outcome, retry, seq)


def with_missing(error: MetalogError, records: Sequence[Record]) -> MetalogError:
    if isinstance(error, Conflict):
        error.missing = records
    return error


def in_doubt(error: MetalogError) -> MetalogError:
    """For a failed request of a call whose earlier one has taken effect, or may have."""
    if error.outcome == "unknown":
        return error
    return error_for(error.code, error.message, "unknown", error.retry, error.seq)


def invalid(message: str) -> MetalogError:
    return MetalogError("invalid", message)


def too_large(what: str, size: int, limit: int, unit: str = "bytes") -> MetalogError:
    return MetalogError("too_large", f"{what} has {size} {unit}; the limit is {limit}")


def client_closed() -> MetalogError:
    return MetalogError("unavailable", "the client was closed")
