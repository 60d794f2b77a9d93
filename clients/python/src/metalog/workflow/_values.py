"""A record's data as JSON. Both SDKs accept and refuse the same bytes: clients/workflow-format.md."""

import codecs
import json
import math
from itertools import accumulate
from typing import Any, NoReturn

from .._handover import MAX_DEPTH, json_text

Content = dict[str, Any]

# Checks that call Python code for each item would take longer than the parser. These let them use bytes'
# methods: the first turns brackets into 1 and -1, and the second makes all numbers look alike.
_NESTING = bytes.maketrans(b"[{]}", b"\x01\x01\xff\xff"), bytes(set(range(256)) - set(b'[{]}"'))
_NUMBERS = bytes.maketrans(b"123456789E", b"000000000e"), b"+"
_MANY_DIGITS = b"0" * 200


def encode(content: Content) -> bytes:
    """Raises TypeError or ValueError for a value that wouldn't come back equal. A tuple becomes a list."""
    # A lone surrogate gets the escape that JSON has for it.
    data = json_text("a workflow's value", content).encode(errors="backslashreplace")
    if len(data) > len(_MANY_DIGITS) and _MANY_DIGITS in data.translate(*_NUMBERS):
        _WARY_DECODER.decode(data.decode())
    return data


def decode(data: bytes) -> Content:
    """Raises ValueError, with the cause, unless the data is a JSON object."""
    encoding = "utf-8" if data.startswith(b'{"') else _encoding_of(data)
    text = data.decode(encoding).removeprefix("\ufeff")
    if encoding != "utf-8":
        data = text.encode()
    if len(data) > MAX_DEPTH and _depth_of(data) > MAX_DEPTH:
        raise ValueError(f"it is nested over {MAX_DEPTH} deep")
    numbers = data.translate(*_NUMBERS)
    may_overflow = numbers.find(b"0e000") >= 0 or numbers.find(_MANY_DIGITS) >= 0
    content = (_WARY_DECODER if may_overflow else _DECODER).decode(text)
    if not isinstance(content, dict):
        raise ValueError("it is not a JSON object")
    return content


def same(first: Any, second: Any) -> bool:
    """Whether two decoded values are equal as JSON, in which `true` is not 1."""
    pairs = [(first, second)]
    while pairs:
        one, other = pairs.pop()
        if isinstance(one, dict) and isinstance(other, dict):
            pairs += ((one.get(key), other.get(key)) for key in one.keys() | other.keys())
        elif isinstance(one, list) and isinstance(other, list) and len(one) == len(other):
            pairs += zip(one, other, strict=True)
        elif one != other or isinstance(one, bool) != isinstance(other, bool):
            return False
    return True


def _encoding_of(data: bytes) -> str:
    """Windows tools save text as UTF-16. JSON begins with an ASCII character, which shows the byte order."""
    if data.startswith(codecs.BOM_UTF16_LE) or data[1:2] == b"\0":
        return "utf-16-le"
    if data.startswith((codecs.BOM_UTF16_BE, b"\0")):
        return "utf-16-be"
    return "utf-8"


def _depth_of(data: bytes) -> int:
    if b"\\" in data:
        data = data.replace(b"\\\\", b"").replace(b'\\"', b"")
    # Two quotes in a row change nothing about what lies inside a string.
    parts = data.translate(*_NESTING).replace(b'""', b"").split(b'"')
    return max(accumulate(memoryview(b"".join(parts[::2])).cast("b")), default=0)


def _refuse_number(text: str) -> NoReturn:
    raise ValueError(f"{text:.20} is not a finite number")


def _float(text: str) -> float:
    number = float(text)
    return number if math.isfinite(number) else _refuse_number(text)


def _int(text: str) -> int:
    _float(text)
    return int(text)


_DECODER = json.JSONDecoder(parse_constant=_refuse_number)
_WARY_DECODER = json.JSONDecoder(parse_float=_float, parse_int=_int, parse_constant=_refuse_number)
