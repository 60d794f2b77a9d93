"""OpenSSL and the resolver have locks of the whole process, which they take while other threads run.

Nobody would free one that a thread held at a fork, so the child could never connect.
"""

import os
import threading
import time

_PAUSE_SECONDS = 0.0001  # Both sides poll, since a lock could itself be inherited, or left held by a signal.
_LONGEST_EXIT_SECONDS = 2


class _ForkDelay:
    """Keeps a `with` block and a fork apart: whichever comes second waits, but never for ever."""

    def __init__(self, longest_seconds: float) -> None:
        self._longest_seconds = longest_seconds
        # By thread, until when the others wait for it.
        self._blocks: dict[int, float] = {}
        self._forks: dict[int, float] = {}
        self._exits: dict[int, float] = {}  # By the kernel's ID.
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

    def last_until_exit(self) -> None:
        """Call it inside the block. Forks then wait until this thread is gone, which `join` doesn't."""
        self._has_exits()
        self._exits[threading.get_native_id()] = time.monotonic() + _LONGEST_EXIT_SECONDS

    def _has_exits(self) -> bool:
        """It forgets the threads that are gone."""
        for thread, until in self._exits.copy().items():
            if until < time.monotonic() or not os.path.exists(f"/proc/self/task/{thread}"):
                self._exits.pop(thread, None)
        return bool(self._exits.keys() - {threading.get_native_id()})

    def _announce(self, threads: dict[int, float]) -> None:
        threads[threading.get_ident()] = time.monotonic() + self._longest_seconds

    def _before_fork(self) -> None:
        self._announce(self._forks)
        while _has_another(self._blocks) or self._has_exits():
            time.sleep(_PAUSE_SECONDS)
            self._announce(self._forks)

    def _after_fork(self) -> None:
        self._forks.pop(threading.get_ident(), None)

    def _reset(self) -> None:
        self._blocks.clear()
        self._forks.clear()
        self._exits.clear()


def _has_another(threads: dict[int, float]) -> bool:
    own, now = threading.get_ident(), time.monotonic()
    return any(thread != own and until > now for thread, until in threads.copy().items())


# A fork waits for the later one first. So a slow lookup holds up no handshake.
in_tls = _ForkDelay(2)
in_lookup = _ForkDelay(60)  # The resolver gives up sooner.
