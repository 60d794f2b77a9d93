"""Tells from a frame's code whether it is handling an exception.

`sys.exception()` can't say that of a task that is waiting. It also misses the outer coroutines' handlers
for a whole turn, when a task is resumed by the failure of what it awaited.
"""

import dis
import functools
from types import CodeType, FrameType


def is_handling(frame: FrameType) -> bool:
    return any(frame.f_lasti in offsets for offsets in _handlers_of(frame.f_code))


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
