"""Operations as values, checked and encoded, for a client's `call` and `gather`.

A request keeps the ID that it drew, the date of its first call and the doubt about its attempts, so after an
unknown outcome it is safe to call it again.
"""

import os
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from struct import Struct
from typing import Any, Generic, TypeVar
from urllib.parse import quote_from_bytes

from . import _wire
from ._dates import CallDate
from ._naming import characters_of, encoded_name, spelling_of
from .errors import BeyondTail, MetalogError, Outcome, error_for, invalid, too_large, with_missing
from .values import Appended, Entry, HeldPage, Hold, Page, Record, Release

T = TypeVar("T")

MAX_DATA_BYTES = 1028 << 10
_MAX_COMMIT_BYTES = 2304 << 10  # It has the states of all of a transaction's keys.
MAX_TAG_BYTES = 255
MAX_ID_BYTES = 128
MAX_ALSO_TAGS = 31
MAX_BATCH_RECORDS = 1000
MAX_BATCH_BYTES = 2 << 20
MAX_PAGE_RECORDS = 100_000
MAX_SHARES = 4096
PURGE_PAUSE_SECONDS = 0.2
# Longer times are cut to this, so that two of them add up within the wire's 32 bits of milliseconds.
_LONGEST_SECONDS = 2_000_000.0

_RECORD_HEAD = Struct("<BBBI")
_APPEND = Struct("<xI")
_APPEND_IF = Struct("<?QI")
_READ = Struct("<QxI?I")
_READ_UPTO = Struct("<Q?QI?I")
_PRESENT = Struct("<?Q")
_SHARE = Struct("<II?")
_TRIM = Struct("<Q?")
_WAIT_AT = _READ.size - _wire.U32.size
_READS = (_wire.READ, _wire.FOLLOW, _wire.SCAN, _wire.LIST_HELD, _wire.FUNCTION_KEYS)
_APPENDS = (_wire.DATED_APPEND, _wire.RELEASING_APPEND)
_CALL_WAIT_AT = len(_wire.CALL)
_GET, _METHOD_AT = b"\3GET", _CALL_WAIT_AT + _wire.U32.size
# These parameters also go into records, by `encoded_name` or as JSON, and must be spelled alike.
_STORED_AS_GIVEN = ("tag", "key", "id", "new_id", "event", "reason")
_SIZES = [bytes([size]) for size in range(256)]


class Request(Generic[T]):
    """An operation whose result is a T. This module's functions make them."""

    __slots__ = (
        "body",
        "body_at",
        "call_date",
        "decode",
        "first_dated_at",
        "keeps_date",
        "kind",
        "needs_quorum",
        "needs_storage",
        "open_attempts",
        "paged",
        "since",
        "tail_seen",
        "timeout",
        "wait",
    )

    def __init__(
        self, kind: int, body: bytes, decode: Callable[[bytes], T], timeout: float | None = None
    ) -> None:
        self.kind = kind
        self.body = body
        self.decode = decode
        self.timeout = None if timeout is None else checked_seconds("timeout", timeout)
        self.wait = 0.0
        self.needs_quorum = True
        self.needs_storage = kind in _APPENDS  # An engine that reaches only the sequencers can't answer it.
        self.paged = False  # It is part of a long read, so it doesn't time out while its page is arriving.
        # A trim, release or erasure touches nothing past the tail at its start, however late it comes.
        # Until the client has read that, this makes the body of it.
        self.body_at: Callable[[int], bytes] | None = None
        # An append's date. While it is 0, attempts only ask for one, and can't take effect.
        self.since = 0
        self.call_date: CallDate | None = None  # A call of the API that changes something has that date too.
        self.first_dated_at = 0.0
        self.tail_seen = 0  # When it was dated. A record that it makes comes later.
        self.keeps_date = False  # Its caller gave the date, so it never begins again with a later one.
        # Those of all its calls that may have taken effect, or may yet. Only its own refusal closes one.
        self.open_attempts = 0

    def changes_log(self) -> bool:
        if self.kind == _wire.ENVELOPE:
            return not self.body.startswith(_GET, _METHOD_AT)
        return self.kind not in _READS and self.body is not _wire.ASK_DATE

    def is_append(self) -> bool:
        return self.kind in _APPENDS

    def is_dated(self) -> bool:
        return self.kind in _APPENDS or self.call_date is not None

    def only_asks_date(self) -> bool:
        return self.body is _wire.ASK_DATE

    def extend_release(self, upto: int) -> bool:
        """Lets a releasing append end the holds up to here. False if it is none, or already does."""
        at = len(self.body) - _wire.SINCE.size
        if self.kind != _wire.RELEASING_APPEND or upto <= _wire.SINCE.unpack_from(self.body, at)[0]:
            return False
        self.body = self.body[:at] + _wire.SINCE.pack(upto)
        return True

    def failure(self, error: MetalogError) -> MetalogError:
        """Even a definite refusal speaks only for its own attempt. An earlier one may still be on its way."""
        outcome: Outcome = "unknown" if self.open_attempts else "not_applied"
        final = error_for(error.code, error.message, outcome, error.retry, error.seq)
        return with_missing(final, getattr(error, "missing", ()))

    def may_advance_to(self, date: int) -> bool:
        """An append's date must not pass a record that its own attempts can have made."""
        is_safe = not self.open_attempts or date <= self.tail_seen + 1
        return is_safe and date > self.since and not self.keeps_date

    def set_date(self, tail: int) -> None:
        if self.body_at:
            self.body, self.body_at = self.body_at(tail), None

    def body_waiting(self, seconds: float) -> bytes:
        """A blocking read's body, with the wait that is left."""
        at = _CALL_WAIT_AT if self.kind == _wire.ENVELOPE else _WAIT_AT
        return self.body[:at] + _wire.U32.pack(int(seconds * 1000 + 0.999)) + self.body[at + _wire.U32.size :]


def append(
    tag: str,
    data: bytes | str,
    *,
    id: str | None = None,
    also: Sequence[str] = (),
    if_last: int | None = None,
    hold: Hold = False,
    release: Release = False,
    timeout: float | None = None,
) -> Request[Appended]:
    change = _change(hold, release) if hold or release else _wire.UNCHANGED
    return _append(
        _record(encoded_name("a tag", tag, MAX_TAG_BYTES), data, id, also), if_last, change, timeout
    )


def append_batch(
    tag: str,
    entries: Iterable[Entry],
    *,
    if_last: int | None = None,
    hold: Hold = False,
    release: Release = False,
    since: int | None = None,
    timeout: float | None = None,
) -> Request[Appended]:
    """With `since`, a result of `date`, it counts as a call that began then."""
    home = _tag(tag)
    records = [_record(home, *entry) for entry in entries]
    if not records:
        raise invalid("the batch is empty")
    if len(records) > MAX_BATCH_RECORDS:
        raise too_large("the batch", len(records), MAX_BATCH_RECORDS, "records")
    joined = b"".join(records)
    if len(joined) > MAX_BATCH_BYTES:
        raise too_large("the batch", len(joined), MAX_BATCH_BYTES)
    request = _append(joined, if_last, _change(hold, release), timeout)
    if since is not None:
        request.since, request.keeps_date = max(checked_number("since", since), 1), True
    return request


def date(*, timeout: float | None = None) -> Request[int]:
    """The trim point by which an append that began now would be dated."""
    return Request(_wire.DATED_APPEND, _wire.ASK_DATE, _wire.trimmed_before_of, timeout)


def read(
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
) -> Request[Page]:
    limit = min(checked_number("limit", limit), MAX_PAGE_RECORDS)
    request = _read(
        _wire.page_of, _names(tag), checked_number("after", after), upto, limit, backward, timeout
    )
    if wait:
        if upto is not None:
            raise invalid("a read with `upto` can't wait")
        request.wait = checked_seconds("wait", wait)
    if prefix != "" or share != (0, 1) or batches:
        if tag is not None:
            raise invalid("`prefix`, `share` and `batches` are for the whole log, and can't go with a tag")
        request.kind = _wire.SCAN
        request.body += _sized(b"" if prefix == "" else encoded_name("the prefix", prefix, MAX_TAG_BYTES))
        request.body += _SHARE.pack(*_checked_share(share), batches)
    return request


def latest(
    tag: str | None = None, *, upto: int | None = None, timeout: float | None = None
) -> Request[Record | None]:
    return _read(_wire.first_record_of, _names(tag), 0, upto, 1, True, timeout)


def by_id(
    tag: str, id: str, *, after: int = 0, wait: float = 0, timeout: float | None = None
) -> Request[Record | None]:
    home, name = _tag(tag), encoded_name("the request ID", id, MAX_ID_BYTES)
    names = _SIZES[len(home)] + home + _SIZES[len(name)] + name
    request = _read(_wire.first_record_of, names, checked_number("after", after), None, 1, False, timeout)
    if wait:
        request.wait = checked_seconds("wait", wait)
    return request


def by_seq(seq: int, *, timeout: float | None = None) -> Request[Record | None]:
    after = max(checked_number("seq", seq) - 1, 0)
    return _read(_wire.first_record_of, _names(None), after, seq, 1, False, timeout)


def tail(*, timeout: float | None = None) -> Request[int]:
    return _read(_wire.tail_of, _names(None), 0, None, 0, False, timeout)


def trim(before: int, *, forget: bool = False, timeout: float | None = None) -> Request[None]:
    return _trim(_wire.done_of, before, forget, timeout)


def forget(before: int, *, timeout: float | None = None) -> Request[bool]:
    """A trim that forgets. The result says whether the tags are forgotten by now."""
    return _trim(_wire.completion_of, before, True, timeout)


def _trim(decode: Callable[[bytes], T], before: int, forget: bool, timeout: float | None) -> Request[T]:
    body = _TRIM.pack(checked_number("before", before), forget)
    return _dated(Request(_wire.TRIM, b"", decode, timeout), lambda _: body, None, before)


def release(
    tag: str, *, before: int | None = None, upto: int | None = None, timeout: float | None = None
) -> Request[None]:
    """It ends no hold that is younger than `upto`, which is by default the tail at its first call."""
    name, point = _sized(_tag(tag)), _optional("before", before)
    request = Request(_wire.RELEASE, b"", _wire.done_of, timeout)
    return _dated(request, lambda date: name + _optional("upto", date) + point, upto)


def held(prefix: str = "", *, cursor: str | None = None, timeout: float | None = None) -> Request[HeldPage]:
    names = (("the prefix", prefix), ("the cursor", cursor))
    body = b"".join(_sized(encoded_name(what, text, MAX_TAG_BYTES) if text else b"") for what, text in names)
    return Request(_wire.LIST_HELD, body, _wire.held_page_of, timeout)


def erase(tag: str, upto: int | None = None, *, timeout: float | None = None) -> Request[bool]:
    """It erases the records up to `upto`, which is by default the tail at its first call.

    The result says whether no disk has the data any more.
    """
    return _erase(_wire.completion_of, tag, upto, timeout)


class Erasing:
    """The calls of one `erase`: make `request` until `is_over` says so of its result."""

    def __init__(self, tag: str, upto: int | None, wait: bool, timeout: float) -> None:
        self.request = _erase(_wire.purge_of, tag, upto, timeout)
        self._wait = wait
        self._patience = timeout  # For an operator, who may have done what is needed just now.

    def is_over(self, purged: bool | str) -> bool:
        if self._wait and isinstance(purged, str):
            self._patience -= PURGE_PAUSE_SECONDS
            if self._patience < 0:
                raise MetalogError("unavailable", f"the purge is waiting for {purged}", "unknown", retry=True)
        return purged is True or not self._wait


def _erase(decode: Callable[[bytes], T], tag: str, upto: int | None, timeout: float | None) -> Request[T]:
    name = _tag(tag)

    def body_at(date: int) -> bytes:
        command = _wire.ERASE_COMMAND + _wire.U32.pack(len(name)) + name + _wire.SINCE.pack(date)
        return _wire.U32.pack(len(command)) + command

    return _dated(Request(_wire.ADMIN, b"", decode, timeout), body_at, upto)


def function_keys(prefix: str, voucher: str = "") -> Request[list[bytes]]:
    """The keys with which the cluster may sign its calls of that prefix's function.

    With a call's `voucher`, there are none unless the cluster has a function with just that prefix.
    """
    body = _sized(encoded_name("the prefix", prefix, MAX_TAG_BYTES) if prefix else b"")
    body += _sized(encoded_name("the voucher", voucher, MAX_TAG_BYTES)) if voucher else b""
    request = Request(_wire.FUNCTION_KEYS, body, _wire.keys_of)
    request.needs_quorum = False
    return request


def api(
    method: str,
    path: str,
    parameters: Mapping[str, object] | None = None,
    body: bytes | str = b"",
    *,
    id: str | None = None,
    wait: float = 0,
    timeout: float | None = None,
) -> Request[Any]:
    """A request of the HTTP API, over the client's own connection. The result is its answer's JSON.

    A parameter that is None is left out, and a list or tuple is repeated. `id` is the Idempotency-Key. Any
    call but a GET gets a date, and an `id` if it has none, so that no repeat or late attempt does harm.
    """
    query = [
        f"{name}={_spelling(name, value)}"
        for name, given in (parameters or {}).items()
        for value in (given if isinstance(given, list | tuple) else [given])
        if value is not None
    ]
    path, _, written = path.partition("?")
    target, data = f"{path}?{'&'.join(filter(None, [written, *query]))}".encode(), _payload(body)
    most = _MAX_COMMIT_BYTES if path == "/v1/state/commit" else MAX_DATA_BYTES
    if (size := max(len(target), len(data))) > most:
        raise too_large("the call", size, most)
    changes = method not in ("GET", "HEAD")
    if changes and id is None:
        id = os.urandom(16).hex()
    key = b"" if id is None else encoded_name("the request ID", id, MAX_ID_BYTES)
    u32 = _wire.U32.pack
    fields = u32(0), _sized(method.encode()), u32(len(target)), target, _sized(key), u32(len(data)), data
    request = Request(_wire.ENVELOPE, _wire.CALL + b"".join(fields), _wire.json_of, timeout)
    request.wait = checked_seconds("wait", wait)
    request.needs_quorum = False  # Its answer doesn't prove that this engine's trim point is fresh.
    request.needs_storage = True
    if changes:
        request.call_date = CallDate(_METHOD_AT + len(fields[1]), target)
        if request.call_date.has_own_since:
            request.since, request.keeps_date = 1, True
    return request


def check_id(id: str) -> None:
    encoded_name("the request ID", id, MAX_ID_BYTES)


def checked_number(what: str, value: int) -> int:
    if type(value) is not int or not 0 <= value < 1 << 64:
        raise invalid(f"`{what}` must be a whole number from 0 to 2**64 - 1, not {value!r}")
    return value


_needs_no_escape = re.compile(r"[A-Za-z0-9_./-]{1,255}").fullmatch


def _spelling(name: str, value: Any) -> str:
    if type(value) is int:
        return str(value)
    if type(value) is str and _needs_no_escape(value):
        return value
    text = spelling_of(f"`{name}`", characters_of(value) if name in _STORED_AS_GIVEN else value)
    return quote_from_bytes(encoded_name(f"`{name}`", text, MAX_DATA_BYTES))


def _checked_share(share: object) -> tuple[int, int]:
    match share:
        case (int(index), int(count)) if 0 <= index < count <= MAX_SHARES:
            return index, count
    raise invalid(f"`share` must be (index, count), with 0 <= index < count <= {MAX_SHARES}, not {share!r}")


def checked_seconds(what: str, value: float) -> float:
    if not isinstance(value, int | float) or not value >= 0:
        raise invalid(f"`{what}` must be a number of seconds, not {value!r}")
    return min(value, _LONGEST_SECONDS)


def _dated(
    request: Request[T], body_at: Callable[[int], bytes], upto: int | None, before: int | None = None
) -> Request[T]:
    def checked_body_at(date: int) -> bytes:
        if before is not None and before > date + 1:
            raise BeyondTail("beyond_tail", f"`before` is {before}, but the log ends at {date}", seq=date)
        return body_at(date)

    request.body_at = checked_body_at
    if upto is not None:
        request.set_date(checked_number("upto", upto))
    return request


def _change(hold: Hold, release: Release) -> bytes:
    if not hold:
        if release == "workflow":
            return _wire.ENDS_WORKFLOW
        return _wire.RELEASES if release else _wire.UNCHANGED
    if release:
        raise invalid("an append can't both hold and release its tag")
    if isinstance(hold, str) and hold != "if_new":
        raise invalid(f"`hold` must be True, False or 'if_new', not {hold!r}")
    return _wire.HOLDS_IF_NEW if hold == "if_new" else _wire.HOLDS


def _optional(what: str, number: int | None) -> bytes:
    return b"\0" if number is None else _PRESENT.pack(True, checked_number(what, number))


def _sized(name: bytes) -> bytes:
    return _SIZES[len(name)] + name


def _append(records: bytes, if_last: int | None, change: bytes, timeout: float | None) -> Request[Appended]:
    if if_last is None:
        head = _APPEND.pack(len(records))
    else:
        head = _APPEND_IF.pack(True, checked_number("if_last", if_last), len(records))
    body = b"".join((head, records, change))
    # A condition names the tag's newest record, so no hold can be younger than it.
    if change not in (_wire.RELEASES, _wire.ENDS_WORKFLOW) or if_last is not None:
        return Request(_wire.DATED_APPEND, body, _wire.appended_of, timeout)
    request = Request(_wire.RELEASING_APPEND, body, _wire.appended_of, timeout)
    return _dated(request, lambda upto: body + _wire.SINCE.pack(upto), None)


def _read(
    decode: Callable[[bytes], T],
    names: bytes,
    after: int,
    upto: int | None,
    limit: int,
    backward: bool,
    timeout: float | None,
) -> Request[T]:
    if upto is None:
        request = Request(_wire.READ, _READ.pack(after, limit, backward, 0) + names, decode, timeout)
        request.needs_storage = names[0] > 0
        return request
    head = _READ_UPTO.pack(after, True, checked_number("upto", upto), limit, backward, 0)
    request = Request(_wire.READ, head + names, decode, timeout)
    request.needs_quorum = False
    return request


def _record(tag: bytes, data: bytes | str, id: str | None, also: Sequence[str]) -> bytes:
    # Asks the OS each time: a generator in memory would repeat itself in a forked or snapshotted process.
    name = os.urandom(16).hex().encode() if id is None else encoded_name("the request ID", id, MAX_ID_BYTES)
    payload = data if type(data) is bytes else _payload(data)
    if len(payload) > MAX_DATA_BYTES:
        raise too_large("the data", len(payload), MAX_DATA_BYTES)
    head = _RECORD_HEAD.pack
    if not also:
        return b"".join((head(len(tag), len(name), 0, len(payload)), tag, name, payload))
    further = _further_tags(also)
    return b"".join((head(len(tag), len(name), len(further), len(payload)), tag, name, *further, payload))


def _payload(data: object) -> bytes:
    if isinstance(data, bytes | bytearray | memoryview):
        return bytes(data)
    if not isinstance(data, str):
        raise invalid(f"the data must be bytes or text, not {type(data).__name__}")
    try:
        return data.encode()
    except UnicodeEncodeError:
        raise invalid("the data is not valid Unicode") from None


def _further_tags(also: Sequence[str]) -> list[bytes]:
    if isinstance(also, str):
        raise invalid("`also` must be a list of tags, not one string")
    tags = [_SIZES[len(tag)] + tag for tag in map(_tag, also)]
    if len(tags) > MAX_ALSO_TAGS:
        raise too_large("the record", len(tags), MAX_ALSO_TAGS, "further tags")
    return tags


def _names(tag: str | None) -> bytes:
    if tag is None:
        return b"\0\0"
    name = encoded_name("a tag", tag, MAX_TAG_BYTES)
    return _SIZES[len(name)] + name + b"\0"


def _tag(tag: str) -> bytes:
    return encoded_name("a tag", tag, MAX_TAG_BYTES)
