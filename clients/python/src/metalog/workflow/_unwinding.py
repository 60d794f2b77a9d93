"""A run that has ended refuses each further operation, and a loop with a bare `except` would ask for ever."""

import sys
import threading
import weakref
from collections.abc import Callable
from functools import partial
from types import FrameType
from typing import Any, NoReturn

from ._dispatch import Dispatch
from ._errors import is_only_cancels

_MAX_REFUSALS = 100


class Ended(BaseException):
    """Unwinds a blocking workflow whose run is over, past its `except Exception`."""


def is_stray(error: BaseException, dispatch: Dispatch | None) -> bool:
    """Whether what is no `Exception` counts as an ordinary failure. Most may be meant for the caller of
    `run`, but a run that the cluster has called has no such caller."""
    if isinstance(error, Exception | Ended | GeneratorExit | KeyboardInterrupt):
        return False
    # A signal's handler may be ending the process.
    is_exit = isinstance(error, SystemExit) and threading.current_thread() is threading.main_thread()
    return is_only_cancels(error) or bool(dispatch and not is_exit)


class Refusals:
    def __init__(self) -> None:
        self._counts: dict[object, int] = {}
        self._earlier_trace: list[Any] = []

    def refuse(
        self, error: BaseException, asker: object, is_workflow: Callable[[FrameType], bool]
    ) -> NoReturn:
        """Raises the error. If one asker keeps catching it, then it is raised in that handler too, which only
        a trace function can do."""
        self._counts[asker] = self._counts.get(asker, 0) + 1
        if self._counts[asker] > _MAX_REFUSALS:
            self._earlier_trace = self._earlier_trace or [sys.gettrace()]
            frame: FrameType | None = sys._getframe(2)
            while frame and is_workflow(frame):
                self._trace(frame, error)
                frame = frame.f_back
        raise error

    def _trace(self, frame: FrameType, error: BaseException) -> None:
        """Python stops tracing when a trace function raises, and lets go of it. An outer handler would then
        catch the error. So the function's finalizer begins again."""

        def raise_again(frame: FrameType, event: str, _: Any) -> Any:
            if event == "line":
                weakref.finalize(frame.f_trace, self._trace, frame, error).atexit = False
                raise error
            return frame.f_trace

        if self._earlier_trace:
            frame.f_trace = partial(raise_again)
            sys.settrace(lambda *_: None)

    def close(self) -> None:
        if self._earlier_trace:
            sys.settrace(self._earlier_trace.pop())
