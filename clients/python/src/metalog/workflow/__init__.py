"""Durable workflows: functions that can be killed, run again or run twice at once, and still agree.

A workflow's ID is a tag, and that tag's records are its history. Values are recorded as JSON.
"""

from ._async_run import AsyncContext
from ._blocking_run import Context
from ._checkpoints import Checkpoint
from ._entry_points import result, result_async, run, run_async, signal, signal_async
from ._errors import HistoryMismatch, TerminalError, WaitTimeout

__all__ = [
    "AsyncContext",
    "Checkpoint",
    "Context",
    "HistoryMismatch",
    "TerminalError",
    "WaitTimeout",
    "result",
    "result_async",
    "run",
    "run_async",
    "signal",
    "signal_async",
]
