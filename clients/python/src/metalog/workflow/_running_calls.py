"""The calls of steps' functions that are running in this process, whichever run has made them."""

import threading
import time

from ._dispatch import Dispatch

_HUNG_CALLS_WITHOUT_PAUSE = 3
# A call that is older has most likely lost its connection, and must not hold up the undos for ever.
_AWAITED_TIMEOUTS = 3

_lock = threading.Lock()
_calls: dict[str, list["Running"]] = {}  # By the step's key.


def is_running(key: str, timeout_ms: int) -> bool:
    with _lock:
        return any(it.age_ms() < _AWAITED_TIMEOUTS * timeout_ms for it in _calls.get(key, ()))


class Running:
    """A generator in its place would set the traceback of the call's error, which a frozen one refuses."""

    def __init__(self, key: str, dispatch: Dispatch | None, takes_thread: bool) -> None:
        self._key = key
        self._dispatch = dispatch
        self._takes_thread = takes_thread
        self._began = time.monotonic()

    def age_ms(self) -> float:
        return (time.monotonic() - self._began) * 1000

    def __enter__(self) -> None:
        with _lock:
            calls = _calls.setdefault(self._key, [])
            if self._takes_thread and calls:
                self._check_pause(calls)
            calls.append(self)

    def __exit__(self, *_: object) -> None:
        with _lock:
            _calls[self._key].remove(self)
            if not _calls[self._key]:
                del _calls[self._key]

    def _check_pause(self, calls: list["Running"]) -> None:
        """Each timeout brings another run, and a step that hangs must not take all of a server's threads."""
        excess = (
            sum(bool(it._dispatch and it._dispatch.has_timed_out()) for it in calls)
            - _HUNG_CALLS_WITHOUT_PAUSE
        )
        if excess >= 0 and self._dispatch and calls[-1].age_ms() < 8 * 4**excess * self._dispatch.timeout_ms:
            raise TimeoutError(f"{len(calls)} earlier calls of this step still hang in this process")
