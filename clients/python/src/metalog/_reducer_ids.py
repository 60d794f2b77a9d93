"""Names a reducer, so that an engine gives a caller only the operations that are meant for its own code."""

import os

_process = ""


def _draw_process() -> None:
    global _process
    _process = os.urandom(12).hex()


_draw_process()
os.register_at_fork(after_in_child=_draw_process)  # A server's workers may import different releases.


def id_in_this_process(reducer: object, upgrade: object, initial: bytes) -> str:
    """No other process has it. A hash of the code wouldn't do, since what that calls may differ."""
    return f"{_process}-{hash((_identity_of(reducer), _identity_of(upgrade), initial)):x}"


def _identity_of(code: object) -> tuple[int, int]:
    """Each look at a method makes a new object."""
    return id(getattr(code, "__func__", code)), id(getattr(code, "__self__", None))
