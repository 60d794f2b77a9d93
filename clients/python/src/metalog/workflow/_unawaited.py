"""An operation begins only once its coroutine runs. So one that lacks its `await` would be skipped."""

import weakref
from types import CoroutineType
from typing import Any, TypeAlias

_Work: TypeAlias = "CoroutineType[Any, Any, Any]"


class Unawaited:
    def __init__(self, tag: str) -> None:
        self._tag = tag
        self._new: list[tuple[_Work, str, object]] = []  # With their methods and first arguments.
        self._kept: list[tuple[_Work, str, object]] = []  # The workflow may yet await them.

    def watch(self, work: Any, method: str, name: object) -> None:
        self._new.append((work, method, name))

    def forget(self) -> None:
        """An error or a task's cancel rightly leaves behind what was still to be awaited."""
        self._new, self._kept = [], []

    def check_dropped(self) -> None:
        """Call it as an operation begins, so that none overtakes a lost one."""
        while self._new:
            work, method, name = self._new.pop()
            if _has_begun(work):
                continue
            reference = weakref.ref(work)
            del work
            if (kept := reference()) is None:
                raise self._error(method, name)
            self._kept.append((kept, method, name))

    def at_return(self) -> Exception | None:
        left = (self._error(*it[1:]) for it in (*self._kept, *self._new) if not _has_begun(it[0]))
        return next(left, None)

    def _error(self, method: str, name: object) -> Exception:
        call = f"context.{method}({'' if name is None else repr(name)})"
        return RuntimeError(f"{self._tag} never awaits {call:.200}: await it, or close() it if that is meant")


def _has_begun(work: _Work) -> bool:
    return work.cr_running or work.cr_suspended or work.cr_frame is None
