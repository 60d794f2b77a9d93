"""A run that has ended refuses each further operation, and a loop with a bare `except` would ask for ever."""

import sys
from types import CodeType, FrameType
from typing import Any, NoReturn

_MAX_REFUSALS = 100


class Refusals:
    def __init__(self) -> None:
        self._count = 0

    def refuse(self, error: BaseException, outermost: CodeType) -> NoReturn:
        """Raises the error. If the workflow keeps catching it, then it is raised in that handler too, which
        only a trace function can do. The workflow's frames are those that `outermost` has called."""
        self._count += 1
        if self._count > _MAX_REFUSALS:

            def raise_again(_: FrameType, event: str, __: Any) -> Any:
                if event == "line":
                    raise error
                return raise_again

            frame: FrameType | None = sys._getframe(2)
            while frame and frame.f_code is not outermost:
                frame.f_trace, frame = raise_again, frame.f_back
            sys.settrace(lambda *_: None)  # Python removes it when `raise_again` raises.
        raise error
