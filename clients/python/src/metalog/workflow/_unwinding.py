"""A run that has ended refuses each further operation, and a loop with a bare `except` would ask for ever."""

import sys
from collections.abc import Callable
from types import FrameType
from typing import Any, NoReturn

_MAX_REFUSALS = 100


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

            def raise_again(_: FrameType, event: str, __: Any) -> Any:
                if event == "line":
                    raise error
                return raise_again

            frame: FrameType | None = sys._getframe(2)
            while frame and is_workflow(frame):
                frame.f_trace, frame = raise_again, frame.f_back
            self._earlier_trace = self._earlier_trace or [sys.gettrace()]
            sys.settrace(lambda *_: None)
        raise error

    def close(self) -> None:
        if self._earlier_trace:
            sys.settrace(self._earlier_trace.pop())
