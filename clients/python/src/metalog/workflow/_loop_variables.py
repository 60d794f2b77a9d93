"""Finds the undos that would see a later item of their loop, and so refund the wrong customer.

A Python function reads its outer variables when it is called. Binding them at the step would break an undo
that reads what is assigned after it, such as the step's result, so only the author can mend this.
"""

import ast
import contextlib
import dis
import linecache
from collections import Counter
from collections.abc import Collection
from types import CellType, CodeType, FunctionType
from typing import NamedTuple

from .._handover import SCALARS
from ._errors import Undecided

_LOOPS = (ast.For, ast.AsyncFor, ast.While, ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp)
_UNSET = object()


class _Variable(NamedTuple):
    step: str
    name: str
    reader: CodeType
    is_direct: bool  # Its reader is the undo itself, and no function that that one wraps or calls.
    cell: CellType
    value: object  # At the step.

    def has_changed(self) -> bool:
        now = _value_of(self.cell)
        return now is not self.value and not (type(now) is type(self.value) in SCALARS and now == self.value)

    def is_assigned_by_reader(self) -> bool:
        """Such as a counter, which the undos share on purpose."""
        instructions = dis.get_instructions(self.reader)
        return any((it.opname, it.argval) == ("STORE_DEREF", self.name) for it in instructions)

    def is_assigned_in_readers_loop(self) -> bool:
        try:
            module = ast.parse("".join(linecache.getlines(self.reader.co_filename)))
        except (SyntaxError, ValueError):  # The file has been replaced.
            return False
        line = self.reader.co_firstlineno
        loops = (it for it in ast.walk(module) if isinstance(it, _LOOPS))
        around = (it for it in loops if it.lineno <= line <= (it.end_lineno or 0))
        names = (it for loop in around for it in ast.walk(loop) if isinstance(it, ast.Name))
        return any(it.id == self.name and isinstance(it.ctx, ast.Store) for it in names)


class LoopVariables:
    def __init__(self) -> None:
        self._all: list[_Variable] = []

    def note(self, step: str, undo: object) -> None:
        """Call it as the workflow hands the undo over, and not later in a coroutine."""
        functions = [undo] if isinstance(undo, FunctionType) else []
        for function in functions:
            for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
                value = _value_of(cell)
                self._all.append(_Variable(step, name, function.__code__, function is undo, cell, value))
                if isinstance(value, FunctionType) and value not in functions:
                    functions.append(value)

    def check(self, undone_steps: Collection[str]) -> None:
        uses = Counter((it.reader, id(it.cell)) for it in self._all if it.is_direct)
        changed = (it for it in self._all if f"{it.step}" in undone_steps and it.has_changed())
        for (reader, cell), it in {(it.reader, id(it.cell)): it for it in changed}.items():
            is_in_loop = uses[reader, cell] > 1 or (
                it.value is not _UNSET and it.is_assigned_in_readers_loop()
            )
            if is_in_loop and not it.is_assigned_by_reader():
                raise Undecided(
                    f"the undo of the step {it.step!r} reads {it.name!r}, which its loop has changed since: "
                    f"bind it, as in `lambda key, done, {it.name}={it.name}: ...`, or use `done.value`"
                )


def _value_of(cell: CellType) -> object:
    with contextlib.suppress(ValueError):
        return cell.cell_contents
    return _UNSET
