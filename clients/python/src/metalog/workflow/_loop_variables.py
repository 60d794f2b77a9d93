"""Finds the undos that would see a later item of their loop, and so refund the wrong customer.

A Python function reads its outer variables when it is called. Binding them at the step would break an undo
that reads what is assigned after it, such as the step's result, so only the author can mend this.
"""

import ast
import contextlib
import dis
import linecache
from collections import Counter
from collections.abc import Collection, Iterator
from functools import partial
from types import CellType, CodeType, FunctionType, MethodType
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

    def is_set_by_a_loop(self, is_shared: bool) -> bool:
        """Undos that share a helper may mean to see its variables change, so that takes a loop too."""
        if is_shared and self.is_direct:
            return True
        line = self.reader.co_firstlineno
        loops = _loops_that_assign(self.name, self.reader.co_filename)
        return any(is_shared or (self.value is not _UNSET and line in lines) for lines in loops)


class LoopVariables:
    def __init__(self) -> None:
        self._all: list[_Variable] = []

    def note(self, step: str, undo: object) -> None:
        """Call it as the workflow hands the undo over, and not later in a coroutine."""
        functions = _functions_in(undo)
        direct = len(functions)
        for index, function in enumerate(functions):
            cells = function.__closure__ or ()
            for name, cell in zip(function.__code__.co_freevars, cells, strict=True):
                self._all.append(
                    _Variable(step, name, function.__code__, index < direct, cell, _value_of(cell))
                )
            for value in (*map(_value_of, cells), *(function.__defaults__ or ())):
                functions += [it for it in _functions_in(value) if it not in functions]

    def check(self, undone_steps: Collection[str]) -> None:
        uses = Counter((it.reader, id(it.cell)) for it in self._all)
        readers = Counter(id(it.cell) for it in self._all if it.is_direct)
        changed = (it for it in self._all if f"{it.step}" in undone_steps and it.has_changed())
        for (reader, cell), it in {(it.reader, id(it.cell)): it for it in changed}.items():
            # An object may only be a newer copy of the same order.
            is_reused = it.is_direct and readers[cell] > 1 and type(it.value) in (str, int, float)
            is_wrong = is_reused or it.is_set_by_a_loop(is_shared=uses[reader, cell] > 1)
            if is_wrong and not it.is_assigned_by_reader():
                raise Undecided(
                    f"the undo of the step {it.step!r} reads {it.name!r}, which has changed since that step: "
                    f"bind it, as in `lambda key, done, {it.name}={it.name}: ...`, or use `done.value`"
                )


def _functions_in(value: object) -> list[FunctionType]:
    if isinstance(value, partial):
        return [
            it for part in (value.func, *value.args, *value.keywords.values()) for it in _functions_in(part)
        ]
    function = value.__func__ if isinstance(value, MethodType) else value
    return [function] if isinstance(function, FunctionType) else []


def _loops_that_assign(name: str, file: str) -> Iterator[range]:
    """Their lines."""
    try:
        module = ast.parse("".join(linecache.getlines(file)))
    except (SyntaxError, ValueError):  # The file has been replaced.
        return
    for loop in (it for it in ast.walk(module) if isinstance(it, _LOOPS)):
        stores = (it for it in ast.walk(loop) if isinstance(it, ast.Name) and isinstance(it.ctx, ast.Store))
        if any(it.id == name for it in stores):
            yield range(loop.lineno, (loop.end_lineno or 0) + 1)


def _value_of(cell: CellType) -> object:
    with contextlib.suppress(ValueError):
        return cell.cell_contents
    return _UNSET
