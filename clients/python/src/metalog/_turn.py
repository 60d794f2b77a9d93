"""A caller's turn: it runs its own operation on the state that the engine gave, and then other callers'."""

import contextlib
import contextvars
import ctypes
import json
import threading
from collections.abc import Callable
from typing import Any

from ._handover import json_of

# From the states and an operation to the new states and the answer.
Transition = Callable[[list[Any], Any], tuple[list[Any], Any]]

# Well within the time for which the engine keeps the others waiting.
_SECONDS_FOR_OTHERS = 0.2
_COMMIT_BYTES = 768 << 10


class Turn:
    def __init__(self, states: list[Any], transition: Transition) -> None:
        self._transition = transition
        # As text, so that a reducer that changes its state in place and then fails leaves no trace.
        self._states = _list_of([json_of("the state", state) for state in states])
        self._done: list[bytes] = []
        self._done_bytes = 0
        self._is_over = False
        self._lock = threading.Lock()

    def run(self, operation: dict[str, Any]) -> None:
        op = json_of("the operation", operation["op"])
        states, answer = self._transition(json.loads(self._states), operation["op"])
        texts = _list_of([json_of("the state", state) for state in states])
        done = b'{"id":%b,"op":%b,"answer":%b}' % (
            json_of("", operation["id"]),
            op,
            json_of("the answer", answer),
        )
        with self._lock:
            if not self._is_over:
                self._states = texts
                self._done.append(done)
                self._done_bytes += len(done)

    def run_for_others(self, operations: list[dict[str, Any]]) -> None:
        """One that fails or hangs is left to its own caller. The thread is for getting past a hang."""
        context = contextvars.copy_context()  # It has the rounding of decimals, for one.
        thread = threading.Thread(target=context.run, args=(self._run_each, operations), daemon=True)
        thread.start()
        thread.join(_SECONDS_FOR_OTHERS)
        with self._lock:
            if not self._is_over:
                ctypes.pythonapi.PyThreadState_SetAsyncExc(
                    ctypes.c_ulong(thread.ident or 0), ctypes.py_object(SystemExit)
                )
            self._is_over = True

    def first_answer(self) -> Any:
        return json.loads(self._done[0])["answer"]

    def commit(self) -> bytes:
        return b'{"states":%b,"operations":%b}' % (
            self._states if self._done else b"[]",
            _list_of(self._done),
        )

    def _run_each(self, operations: list[dict[str, Any]]) -> None:
        try:
            for operation in operations:
                if self._is_over or self._done_bytes > _COMMIT_BYTES:
                    break
                with contextlib.suppress(Exception):
                    self.run(operation)
        finally:
            with self._lock:
                self._is_over = True


def _list_of(items: list[bytes]) -> bytes:
    return b"[%b]" % b",".join(items)
