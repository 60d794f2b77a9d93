"""Keeps one step that hangs from taking all of a server's threads, as each timeout brings another run."""

import threading
from collections.abc import Callable
from typing import TypeVar

from ._dispatch import Dispatch

T = TypeVar("T")

_MAX_HUNG_CALLS = 3

_lock = threading.Lock()
_callers: dict[str, list[Dispatch]] = {}  # By the step's key.


def call_unless_hung(dispatch: Dispatch, fn: Callable[[str], T], key: str) -> T:
    with _lock:
        callers = _callers.setdefault(key, [])
        if sum(it.has_timed_out() for it in callers) >= _MAX_HUNG_CALLS:
            raise TimeoutError(f"{len(callers)} earlier calls of this step still hang in this process")
        callers.append(dispatch)
    try:
        return fn(key)
    finally:
        with _lock:
            callers.remove(dispatch)
            if not callers:
                del _callers[key]
