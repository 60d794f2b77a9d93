"""The calls of steps' functions that are running in this process, whichever run has made them."""

import contextlib
import threading
from collections.abc import Iterator

from ._dispatch import Dispatch

_MAX_HUNG_CALLS = 3

_lock = threading.Lock()
_callers: dict[str, list[Dispatch | None]] = {}  # By the step's key.


def is_running(key: str) -> bool:
    return key in _callers


@contextlib.contextmanager
def running(key: str, dispatch: Dispatch | None, takes_thread: bool) -> Iterator[None]:
    """Each timeout brings another run, and a step that hangs must not take all of a server's threads."""
    with _lock:
        callers = _callers.setdefault(key, [])
        if takes_thread and sum(bool(it and it.has_timed_out()) for it in callers) >= _MAX_HUNG_CALLS:
            raise TimeoutError(f"{len(callers)} earlier calls of this step still hang in this process")
        callers.append(dispatch)
    try:
        yield
    finally:
        with _lock:
            callers.remove(dispatch)
            if not callers:
                del _callers[key]
