"""C code may fork without running Python's hooks. Only the C library's own hooks then learn of it."""

import atexit
import contextlib
import os
import threading
from collections.abc import Callable

# Earlier ones keep a lock while a hook runs. Another fork could wait for that with the interpreter's lock.
_OLDEST_GLIBC = [2, 36]


class NativeForkHook:
    """Runs before each fork, while any thread has added it. Without a recent glibc it does nothing.

    It needs the interpreter's lock, which another library's fork must not depend on for good.
    """

    def __init__(self, before: Callable[[], None]) -> None:
        self._is_usable = False
        with contextlib.suppress(ImportError, AttributeError, OSError, ValueError, MemoryError):
            version = (os.confstr("CS_GNU_LIBC_VERSION") or "").removeprefix("glibc ")
            if list(map(int, version.split(".")[:2])) >= _OLDEST_GLIBC:
                self._bind(before)

    def add(self) -> None:
        """The thread's ID stands in for a library's handle, by which glibc drops that library's hooks."""
        if self._is_usable:
            self._threads.add(thread := threading.get_ident())
            self._register(self._hook, None, None, thread)

    def remove(self) -> None:
        if self._is_usable:
            self._unregister(thread := threading.get_ident())
            self._threads.discard(thread)

    def _bind(self, before: Callable[[], None]) -> None:
        import ctypes  # Some builds of Python lack it.

        libc = ctypes.PyDLL(None)
        self._register, self._unregister = libc["__register_atfork"], libc["__cxa_finalize"]
        self._register.argtypes, self._unregister.argtypes = [ctypes.c_void_p] * 4, [ctypes.c_void_p]
        self._hook = ctypes.CFUNCTYPE(None)(before)
        self._threads: set[int] = set()
        self._is_usable = True
        atexit.register(self._close)

    def _close(self) -> None:
        """A daemon thread may never remove it, and the process may outlive its interpreter."""
        self._is_usable = False
        for thread in self._threads.copy():
            self._unregister(thread)
