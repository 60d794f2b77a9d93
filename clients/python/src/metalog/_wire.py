"""The binary protocol's layouts, and decoders for its answers. Decoders raise one of MALFORMED."""

import json
import struct
from struct import Struct
from typing import Any

from .errors import MetalogError, error_for, with_missing
from .values import Appended, ContinuedRecord, HeldPage, HeldTag, Page, Record

HELLO, WELCOME, READ, PAGE, TRIM, ADMIN, DONE, ERROR = 1, 2, 5, 6, 7, 8, 9, 10
ASK_PROGRESS, PROGRESS, CROWDED = 11, 12, 26
RESUME, LIFE, LAST_RESTORE = 14, 15, 27
DATED_APPEND, DATED_APPENDED = 16, 17
RELEASE, LIST_HELD = 19, 20
RELEASING_APPEND, NEW_TRIM_POINT = 22, 23
# What an append does to its tag's hold.
UNCHANGED, HOLDS, RELEASES, HOLDS_IF_NEW, ENDS_WORKFLOW = b"\0", b"\1", b"\2", b"\3", b"\6"
ERASE_COMMAND = b"\5"
SCAN, FOLLOW = 24, 25
FUNCTION_KEYS = 28
ENVELOPE, CALL, WITHDRAW = 31, b"\1", b"\2"  # A type, and its subtypes.
_BATCH_CONTINUES = 1 << 63  # In an item's time.
MAX_MESSAGE_BYTES = 16 << 20
MALFORMED = (struct.error, ValueError, IndexError)

U32 = Struct("<I")
_CROWDED = Struct("<9xH")
ANSWER_HEAD = Struct("<BQ")  # Type, request number.
REQUEST_HEAD = Struct("<IBQI")  # Size, type, request number, timeout.
REQUEST_HEAD_BYTES = REQUEST_HEAD.size - U32.size  # What its size field counts.
SINCE = Struct("<Q")  # An append's date, which precedes its body.
ASK_DATE = bytes(14)  # No date, no condition, no records and no hold.

_REACH = Struct("<9xQ")  # An append's number, or a page's snapshot.
_HELLO = Struct("<IB4sHI")
_WELCOME = Struct("<BHQ")
_APPENDED = Struct("<9xQ?8x")
_NEW_TRIM_POINT = Struct("<13xQ")
_TRIMMED_BEFORE = Struct("<18xQ")
_PAGE = Struct("<9xQQ?I")
_ITEM = Struct("<QQBBBI")
_RESULT_AT = 13
_JSON_AT = 31
_KEY_BYTES = 32
_HELD = Struct("<QQQQ")
_ERROR = Struct("<9xB??QI")
_ERROR_CODES = {
    1: "invalid",
    2: "too_large",
    3: "conflict",
    4: "id_reused",
    5: "trimmed",
    6: "beyond_tail",
    7: "unauthenticated",
    8: "forbidden",
    9: "overloaded",
    10: "unavailable",
    11: "disk_full",
    12: "restored",
    13: "ended",
}

# Skips a named tuple's constructor, which is written in Python and is most of a record's cost.
_new = tuple.__new__


def hello(token: bytes) -> bytes:
    return _HELLO.pack(_HELLO.size - U32.size + len(token), HELLO, b"MLOG", 1, len(token)) + token


def cluster_of(welcome: bytes) -> int:
    kind, _, cluster = _WELCOME.unpack(welcome)
    if kind != WELCOME:
        raise ValueError("not a greeting")
    return int(cluster)


def queued_seconds_of(message: bytes) -> float:
    return float(_CROWDED.unpack_from(message)[0] / 1000)


def error_of(message: bytes) -> MetalogError:
    code, maybe_applied, retry, seq, size = _ERROR.unpack_from(message)
    end = _ERROR.size + size
    text = message[_ERROR.size : end].decode(errors="replace")
    name = _ERROR_CODES.get(code, "unknown")
    error = error_for(name, text, "unknown" if maybe_applied else "not_applied", retry, seq)
    return with_missing(error, _records(message, end + U32.size) if end < len(message) else [])


def reach_of(answer: bytes, result: object) -> int:
    """The highest sequence number that an answer, or the result that was decoded from it, shows."""
    if answer[0] != DONE:
        return int(_REACH.unpack_from(answer)[0])
    return max((held.first for held in result.tags), default=0) if isinstance(result, HeldPage) else 0


def appended_of(message: bytes) -> Appended:
    if message[0] != DATED_APPENDED:
        raise ValueError("not an append's answer")
    return _new(Appended, _APPENDED.unpack(message))


def new_trim_point_of(message: bytes) -> int:
    return int(_NEW_TRIM_POINT.unpack_from(message)[0])


def trimmed_before_of(appended: bytes) -> int:
    return int(_TRIMMED_BEFORE.unpack(appended)[0])


def done_of(message: bytes) -> None:
    if message[0] != DONE:
        raise ValueError("not a command's answer")


def json_of(message: bytes) -> Any:
    if message[0] != ENVELOPE:
        raise ValueError("not a call's answer")
    return json.loads(message[_JSON_AT:].decode())


def held_page_of(message: bytes) -> HeldPage:
    done_of(message)
    cursor, at = _text(message, _RESULT_AT)
    (count,) = U32.unpack_from(message, at)
    at += U32.size
    tags = []
    for _ in range(count):
        tag, at = _text(message, at)
        tags.append(HeldTag(tag, *_HELD.unpack_from(message, at)))
        at += _HELD.size
    return HeldPage(tags, cursor or None)


def completion_of(message: bytes) -> bool:
    done_of(message)
    return message[_RESULT_AT] != 0


def purge_of(message: bytes) -> bool | str:
    """As `completion_of`, or what the purge is waiting for if that needs an operator."""
    done = completion_of(message)
    waiting_for, end = _text(message, _RESULT_AT + 1)
    return waiting_for if end < len(message) else done


def keys_of(message: bytes) -> list[bytes]:
    done_of(message)
    if (len(message) - _RESULT_AT) % _KEY_BYTES:
        raise ValueError("not whole keys")
    return [message[at : at + _KEY_BYTES] for at in range(_RESULT_AT, len(message), _KEY_BYTES)]


def page_of(message: bytes) -> Page:
    upto, next_seq, more, size = _PAGE.unpack_from(message)
    if message[0] != PAGE or size != len(message) - _PAGE.size:
        raise ValueError("not a whole page")
    return _new(Page, (_records(message, _PAGE.size), upto, next_seq, more))


def _records(message: bytes, at: int) -> list[Record]:
    end = len(message)
    records = []
    while at < end:
        seq, time, tag_size, id_size, also_count, data_size = _ITEM.unpack_from(message, at)
        tag_at = at + _ITEM.size
        id_at = tag_at + tag_size
        data_at = id_at + id_size
        tag, request_id = message[tag_at:id_at].decode(), message[id_at:data_at].decode()
        also: tuple[str, ...] = ()
        if also_count:
            also, data_at = _further_tags(message, data_at, also_count)
        at = data_at + data_size
        kind = Record
        if time >= _BATCH_CONTINUES:
            kind, time = ContinuedRecord, time - _BATCH_CONTINUES
        records.append(_new(kind, (seq, tag, request_id, also, time, message[data_at:at])))
    if at != end:
        raise ValueError("not whole records")
    return records


def first_record_of(message: bytes) -> Record | None:
    records = page_of(message).records
    return records[0] if records else None


def tail_of(message: bytes) -> int:
    return page_of(message).upto


def _text(message: bytes, at: int) -> tuple[str, int]:
    end = at + U32.size + U32.unpack_from(message, at)[0]
    return message[at + U32.size : end].decode(), end


def _further_tags(message: bytes, at: int, count: int) -> tuple[tuple[str, ...], int]:
    tags = []
    for _ in range(count):
        end = at + 1 + message[at]
        tags.append(message[at + 1 : end].decode())
        at = end
    return tuple(tags), at
