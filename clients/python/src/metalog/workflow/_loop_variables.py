"""Finds the undos that would see a later item of their loop, and so refund the wrong customer.

A Python function reads its outer variables, and what is in them, when it is called. Binding them at the step
would break an undo that reads what is assigned after it, such as the step's result, so only the author can
mend this.

The rule is that nothing which an undo reads may be overwritten by its step's loop, or on the way to the next
step whose undo reads it. Inside a dict, a list or an object, adding overwrites nothing, and nor does
replacing `None`. See journal/values-and-names.md.
"""

import ast
import linecache
import sys
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from functools import lru_cache
from itertools import pairwise
from types import CellType, CodeType, FrameType
from typing import NamedTuple

from ._errors import Overwritten
from ._readings import MUTATORS, UNSET, Path, Reading, is_same, leaves, readings_of

_LOOPS = (ast.For, ast.AsyncFor, ast.While, ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp)
_FUNCTIONS = (ast.Lambda, ast.FunctionDef, ast.AsyncFunctionDef)
_SDK = __name__.partition(".")[0] + "."
# Looking at a large value for each of its items would take quadratic time. So one is looked at again only
# when the number of its readers has doubled.
_FREE_LEAVES = 4096

_Leaves = dict[Path, object]


class _Loop(NamedTuple):
    lines: range
    assigns: frozenset[str]
    fills: frozenset[str]  # The variables whose dict, list or object it changes in place, and keeps.


class _Sighting(NamedTuple):
    step: str
    reading: Reading
    leaves: _Leaves  # At the step.
    is_written_by_loop: bool


class LoopVariables:
    def __init__(self) -> None:
        self._sightings: defaultdict[tuple[int, Path], list[_Sighting]] = defaultdict(list)
        self._readers: Counter[tuple[int, Path]] = Counter()

    def note(self, step: str, undo: object) -> None:
        """Call it as the workflow hands the undo over, and not later in a coroutine."""
        readings = [] if undo is None else readings_of(undo)
        if not readings:
            return
        around = [
            (frame, loop)
            for frame in _callers()
            for loop in _loops_at(frame.f_code.co_filename, frame.f_lineno)
        ]
        filled = {id(_value_in(frame, name)) for frame, loop in around for name in loop.fills} - {id(UNSET)}
        for it in readings:
            place, objects = (id(it.root), it.path), it.objects()
            self._readers[place] += 1
            earlier = self._sightings[place]
            if earlier and self._readers[place].bit_count() > 1 and _is_costly(earlier):
                continue
            loops = [loop for frame, loop in around if frame.f_code.co_filename == it.reader.co_filename]
            loops += _loops_at(it.reader.co_filename, it.reader.co_firstlineno)
            is_assigned = _is_variable(it) and any(it.name in loop.assigns for loop in loops)
            is_filled = not it.is_selected and not filled.isdisjoint(map(id, objects))
            earlier.append(_Sighting(f"{step}", it, dict(leaves(objects[-1])), is_assigned or is_filled))

    def check(self, undone_steps: Collection[str]) -> None:
        for sightings in self._sightings.values():
            now = dict(leaves(sightings[0].reading.objects()[-1]))
            repeated = _readers_that_saw_it_change(sightings)
            for it in sightings:
                is_suspect = it.is_written_by_loop or it.reading.reader in repeated
                if is_suspect and it.step in undone_steps and _is_overwritten(it.leaves, now):
                    name = it.reading.name
                    raise Overwritten(
                        f"the undo of the step {it.step!r} reads {name!r}, which has changed since that "
                        f"step: bind it, as in `lambda key, done, {name}={name}: ...`, or bind "
                        f"`deepcopy({name})` if it is changed in place, or use `done.value`"
                    )


def _readers_that_saw_it_change(sightings: list[_Sighting]) -> set[CodeType]:
    """Among different undos a variable may name a newer object, as long as what they read in it stays."""
    if _is_global(sightings[0].reading):  # Other workflows may have changed it.
        return set()
    groups: defaultdict[CodeType | None, list[_Sighting]] = defaultdict(list)
    for it in sightings:
        groups[it.reading.reader].append(it)
        if not it.reading.is_of_identity():
            groups[None].append(it)
    changed = (group for group in groups.values() if any(_differ(*pair) for pair in pairwise(group)))
    return {it.reading.reader for group in changed for it in group}


def _differ(earlier: _Sighting, later: _Sighting) -> bool:
    was_unset = not all(map(_is_set, earlier.leaves.values())) and _is_overwritten(
        later.leaves, earlier.leaves
    )
    return was_unset or _is_overwritten(earlier.leaves, later.leaves)


def _is_set(value: object) -> bool:
    return value is not UNSET and value is not None


def _is_overwritten(then: _Leaves, now: _Leaves) -> bool:
    return any(_is_set(it) and not is_same(it, now.get(at, UNSET)) for at, it in then.items())


def _is_costly(sightings: list[_Sighting]) -> bool:
    return len(sightings) * len(sightings[-1].leaves) > _FREE_LEAVES and len(sightings[-1].leaves) > 1


def _is_global(reading: Reading) -> bool:
    return type(reading.root) is dict and "__builtins__" in reading.root


def _is_variable(reading: Reading) -> bool:
    return isinstance(reading.root, CellType) or _is_global(reading)


def _callers() -> Iterator[FrameType]:
    """The frames of the workflow's own code, between the SDK's call of it and its call of the SDK."""
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_globals.get("__name__", "").startswith(_SDK):
        frame = frame.f_back
    while frame and not frame.f_globals.get("__name__", "").startswith((_SDK, "asyncio.")):
        yield frame
        frame = frame.f_back


def _value_in(frame: FrameType, name: str) -> object:
    return frame.f_locals.get(name, frame.f_globals.get(name, UNSET))


@lru_cache(maxsize=1024)
def _loops_at(file: str, line: int) -> list[_Loop]:
    return [it for it in _loops_in(file) if line in it.lines]


@lru_cache(maxsize=64)
def _loops_in(file: str) -> list[_Loop]:
    try:
        module = ast.parse("".join(linecache.getlines(file)))
    except (SyntaxError, ValueError):  # The file has been replaced.
        return []
    return [_summary(it) for it in ast.walk(module) if isinstance(it, _LOOPS)]


def _summary(loop: ast.expr | ast.stmt) -> _Loop:
    assigns, fills = set(), set()
    pending: list[ast.AST] = [loop]
    for node in pending:
        pending += (it for it in ast.iter_child_nodes(node) if not isinstance(it, _FUNCTIONS))
        is_stored = isinstance(getattr(node, "ctx", None), (ast.Store, ast.Del))
        if isinstance(node, ast.Name) and is_stored:
            assigns.add(node.id)
        elif is_stored or (isinstance(node, ast.Attribute) and node.attr in MUTATORS):
            while isinstance(node, (ast.Attribute, ast.Subscript)):
                node = node.value
            fills.add(getattr(node, "id", ""))
    return _Loop(
        range(loop.lineno, (loop.end_lineno or 0) + 1), frozenset(assigns), frozenset(fills - assigns)
    )
