"""What a caller hands over passes through here. It is stored as it was at the call, or refused."""

import copy
import functools
import json
from collections.abc import Callable, Coroutine, Mapping, MutableSequence, MutableSet
from types import MappingProxyType, MethodType
from typing import Any, TypeVar, cast

from .errors import too_large

Call = TypeVar("Call", bound=Callable[..., Coroutine[Any, Any, Any]])

# Python's parser recurses, so without a limit what it can read would depend on the caller's stack.
MAX_DEPTH = 500
MAX_SHARED_BYTES = 64 << 10
SCALARS = frozenset((str, int, float, bool, type(None)))

_FIXED = SCALARS | {bytes}
_MAY_CHANGE = (dict, list, tuple, memoryview, Mapping, MutableSequence, MutableSet)
_ENCODER = json.JSONEncoder(separators=(",", ":"), allow_nan=False, ensure_ascii=False, check_circular=False)


def json_text(what: str, value: Any) -> str:
    """Raises TypeError or ValueError for a value that wouldn't come back equal. A tuple becomes a list."""
    _check(what, value, 1)
    return _ENCODER.encode(value)


def json_of(what: str, value: Any) -> bytes:
    """The same, for a state, an operation, an answer or a job."""
    data = b"%d" % value if type(value) is int else json_text(what, value).encode()
    if len(data) > MAX_SHARED_BYTES:
        raise too_large(what, len(data), MAX_SHARED_BYTES)
    return data


def as_it_is(value: Any) -> Any:
    """A copy that the caller's later changes don't reach. Only what stores the copy may refuse it."""
    try:
        return _copy(value)
    except RecursionError:  # It contains itself, or is far too deep.
        return value


def copies_arguments(call: Call) -> Call:
    """A coroutine reads its arguments only once it runs. With `gather` or a task, that is after the caller's
    loop has gone on, and perhaps filled the same dict or buffer again.

    The first argument is a client or `self`, and needs no copy.
    """
    return cast(Call, _Copying(call))


class _Copying:
    """Frameworks ask `inspect` whether to await a function's result, so this has a function's attributes."""

    def __init__(self, call: Callable[..., Any]) -> None:
        attributes = (*functools.WRAPPER_ASSIGNMENTS, "__code__", "__defaults__", "__kwdefaults__")
        functools.update_wrapper(self, call, attributes)
        self._call = call

    def __get__(self, instance: object, _: type | None = None) -> object:
        return self if instance is None else MethodType(self, instance)

    def __reduce__(self) -> str:
        return self._call.__qualname__

    def __call__(self, /, *arguments: Any, **options: Any) -> Any:
        # Most appends have only text and bytes, and needn't pay for a look at each argument.
        if _FIXED.issuperset(map(type, (*arguments[1:], *options.values()))):
            return self._call(*arguments, **options)
        return self._call(*map(as_it_is, arguments), **{name: as_it_is(it) for name, it in options.items()})


def _copy(value: Any) -> Any:
    if type(value) in _FIXED or not isinstance(value, _MAY_CHANGE):
        return value
    if isinstance(value, dict):
        return dict(zip(value.keys(), map(_copy, value.values()), strict=True))
    if isinstance(value, list | tuple):
        return list(map(_copy, value))
    if isinstance(value, Mapping):  # Labels may be one, and JSON may not.
        return MappingProxyType(dict(value))
    return bytes(value) if isinstance(value, memoryview) else copy.copy(value)


def _check(what: str, value: Any, depth: int) -> None:
    if isinstance(value, dict):
        for key in value:
            if not isinstance(key, str):
                raise TypeError(f"{what} must be JSON, whose keys are strings, not {key!r}")
        value = value.values()
    elif not isinstance(value, (list, tuple)):
        return
    if depth > MAX_DEPTH:
        raise ValueError(f"{what} contains itself, or is nested over {MAX_DEPTH} deep")
    for item in value:
        if type(item) not in SCALARS:
            _check(what, item, depth + 1)
