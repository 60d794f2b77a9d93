"""Durable workflows: functions that can be killed, run again or run twice at once, and still agree.

A workflow's ID is a tag, and that tag's records are its history. Values are recorded as JSON.
"""

from ._context import AsyncContext, TerminalError, WaitTimeout
from ._entry_points import Context, result, result_async, run, run_async, signal, signal_async

__all__ = [
    "AsyncContext",
    "Context",
    "TerminalError",
    "WaitTimeout",
    "result",
    "result_async",
    "run",
    "run_async",
    "signal",
    "signal_async",
]
