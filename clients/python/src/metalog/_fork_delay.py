"""OpenSSL and the resolver have locks of the whole process, which they take while other threads run.

Nobody would free one that a thread held at a fork, so the child could never connect.
"""

import os
import threading
import time

_PAUSE_SECONDS = 0.0001  # Both sides poll, since a lock could itself be inherited, or left held by a signal.


class _ForkDelay:
    """Keeps a `with` block and a fork apart: whichever comes second waits, but never for ever."""

    def __init__(self, longest_seconds: float) -> None:
        self._longest_seconds = longest_seconds
        # By thread, until when the others wait for it.
        self._blocks: dict[int, float] = {}
        self._forks: dict[int, float] = {}
        os.register_at_fork(
            before=self._before_fork, after_in_parent=self._after_fork, after_in_child=self._reset
        )

    def __enter__(self) -> None:
        while True:
            self._announce(self._blocks)
            if not _has_another(self._forks):
                return
            self.__exit__()
            time.sleep(_PAUSE_SECONDS)

    def __exit__(self, *_: object) -> None:
        self._blocks.pop(threading.get_ident(), None)

    def _announce(self, threads: dict[int, float]) -> None:
        threads[threading.get_ident()] = time.monotonic() + self._longest_seconds

    def _before_fork(self) -> None:
        self._announce(self._forks)
        while _has_another(self._blocks):
            time.sleep(_PAUSE_SECONDS)
            self._announce(self._forks)

    def _after_fork(self) -> None:
        self._forks.pop(threading.get_ident(), None)

    def _reset(self) -> None:
        self._blocks.clear()
        self._forks.clear()


def _has_another(threads: dict[int, float]) -> bool:
    own, now = threading.get_ident(), time.monotonic()
    return any(thread != own and until > now for thread, until in threads.copy().items())


# A fork waits for the later one first. So a slow lookup holds up no handshake.
in_tls = _ForkDelay(2)
in_lookup = _ForkDelay(60)  # The resolver gives up sooner.
