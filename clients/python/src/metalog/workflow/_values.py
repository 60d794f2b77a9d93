"""A record's data as JSON. Both SDKs accept and refuse the same bytes: docs/formats/workflows.md."""

import codecs
import json
import math
import re
import sys
from typing import Any, NoReturn

Content = dict[str, Any]

# Python's parser recurses, so without a limit what it can read would depend on the caller's stack.
MAX_DEPTH = 500
_STRING_OR_BRACKET = re.compile(r'"[^"\\]*+(?:\\.[^"\\]*+)*+"?|[\[\]{}]', re.DOTALL)


def encode(content: Content) -> bytes:
    """Raises TypeError or ValueError for a value that wouldn't come back equal. A tuple becomes a list."""
    _check(content, 1)
    text = json.dumps(content, separators=(",", ":"), allow_nan=False, ensure_ascii=False)
    return text.encode(errors="backslashreplace")  # A lone surrogate gets the escape that JSON has for it.


def decode(data: bytes) -> Content:
    """Raises ValueError, with the cause, unless the data is a JSON object."""
    text = data.decode(_encoding_of(data)).removeprefix("\ufeff")
    if text.count("[") + text.count("{") > MAX_DEPTH:
        _check_depth(text)
    content = _DECODER.decode(text)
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


def _check(value: Any, depth: int) -> None:
    if isinstance(value, dict):
        for key in value:
            if not isinstance(key, str):
                raise TypeError(f"a workflow's values must be JSON, whose keys are strings, not {key!r}")
        value = value.values()
    elif not isinstance(value, list | tuple):
        if isinstance(value, int) and abs(value) > sys.float_info.max:
            raise ValueError("a workflow's numbers must be below 1.8e308")
        return
    if depth > MAX_DEPTH:
        raise ValueError(f"a workflow's value contains itself, or is nested over {MAX_DEPTH} deep")
    for item in value:
        _check(item, depth + 1)


def _encoding_of(data: bytes) -> str:
    """Windows tools save text as UTF-16. JSON begins with an ASCII character, which shows the byte order."""
    if data.startswith(codecs.BOM_UTF16_LE) or data[1:2] == b"\0":
        return "utf-16-le"
    if data.startswith((codecs.BOM_UTF16_BE, b"\0")):
        return "utf-16-be"
    return "utf-8"


def _check_depth(text: str) -> None:
    depth = 0
    for token in _STRING_OR_BRACKET.finditer(text):
        depth += (token[0] in "[{") - (token[0] in "]}")
        if depth > MAX_DEPTH:
            raise ValueError(f"it is nested over {MAX_DEPTH} deep")


def _refuse_number(text: str) -> NoReturn:
    raise ValueError(f"{text:.20} is not a finite number")


def _float(text: str) -> float:
    number = float(text)
    return number if math.isfinite(number) else _refuse_number(text)


def _int(text: str) -> int:
    _float(text)
    return int(text)


_DECODER = json.JSONDecoder(parse_float=_float, parse_int=_int, parse_constant=_refuse_number)
