"""Tells from a frame's code whether it is handling an exception.

`sys.exception()` can't say that of a task that is waiting. It also misses the outer coroutines' handlers
for a whole turn, when a task is resumed by the failure of what it awaited.
"""

import dis
import functools
from collections.abc import Iterable
from types import CodeType, FrameType


def is_handling(frame: FrameType) -> bool:
    return any(frame.f_lasti in offsets for offsets in _handlers_of(frame.f_code))


def is_cleaning_up(frames: Iterable[FrameType]) -> bool:
    """Whether one of these, the innermost first, is in a `finally` block. A pool starts its next job there,
    so a function that has been entered again doesn't count."""
    inner: set[int] = set()
    for frame in frames:
        if id(code := frame.f_code) not in inner and frame.f_lineno in _handling_lines_of(code):
            return True
        inner.add(id(code))
    return False


@functools.lru_cache(maxsize=4096)
def _handling_lines_of(code: CodeType) -> set[int | None]:
    """A `finally` block is compiled once for each way in, and one of those is a handler. So is the exit of a
    `with`, but that shares its line with the entry. So that line counts only if the entry is in a handler."""
    handlers = _handlers_of(code)
    handling = [it for it in dis.get_instructions(code) if any(it.offset in offsets for offsets in handlers)]

    def lines_of(*names: str) -> set[int | None]:
        return {it.positions.lineno for it in handling if it.positions and it.opname.startswith(names)}

    entries = lines_of("BEFORE_WITH", "BEFORE_ASYNC_WITH", "LOAD_SPECIAL")  # The last is from Python 3.14 on.
    return (lines_of("CALL", "SEND") - lines_of("WITH_EXCEPT_START") | entries) - {None}


@functools.lru_cache(maxsize=4096)
def _handlers_of(code: CodeType) -> list[range]:
    """An exception that leaves a handler passes a `COPY` and a `POP_EXCEPT`, which restore the one before."""
    entries = getattr(dis.Bytecode(code), "exception_entries", ())
    cleanup = bytes([dis.opmap["COPY"], 3, dis.opmap["POP_EXCEPT"]])

    def leaves_handler(target: int) -> bool:
        if code.co_code.startswith(cleanup, target):
            return True
        # A `try` block's own cleanup comes first, and belongs to the same place as the block.
        if code.co_code[target] == dis.opmap["PUSH_EXC_INFO"]:
            target = next(it.target for it in entries if it.start <= target < it.end)
        return any(it.start <= target < it.end and leaves_handler(it.target) for it in entries)

    return [range(it.start, it.end) for it in entries if leaves_handler(it.target)]
