"""What a function would read if it were called now, found without calling any of the user's code."""

import contextlib
import dis
import sys
from collections import deque
from collections.abc import Iterator
from functools import lru_cache, partial
from itertools import pairwise
from pathlib import PurePath as Location
from types import CellType, CodeType, FunctionType, MemberDescriptorType, MethodType, ModuleType
from typing import Any, NamedTuple

from .._handover import SCALARS

UNSET: Any = type("Unset", (), {})()
_ADDS = {"append", "appendleft", "add", "extend", "insert"}
_TAKES = {"pop", "popleft", "popitem", "remove", "discard"}
MUTATORS = _ADDS | _TAKES | {"clear", "update", "setdefault", "sort", "reverse"}
_CONTAINERS = (dict, list, tuple, deque, set, frozenset, bytearray)
_LIBRARIES = (Location(dis.__file__).parent, Location(__file__).parents[1])
_MAX_DEPTH = 8

# An attribute (".", name), an item ("[", key), the item that a variable selects ("?", its name),
# the call ("get", key), or `_WHICH`.
Step = tuple[str, Any]
Path = tuple[Step, ...]
_WHICH = ("is", "")  # What counts is which object it is, or whose method, and not what is in it.


class Reading(NamedTuple):
    reader: CodeType
    name: str
    root: object  # The variable's cell, the module's globals, or an object that was bound.
    path: Path
    is_selected: bool  # A variable picks the item, as in `receipts[n]`.

    def is_of_identity(self) -> bool:
        return self.path[-1:] == (_WHICH,)

    def objects(self) -> list[object]:
        """From the variable's value to what is read, as they are now."""
        found = [self.root]
        if isinstance(self.root, CellType):
            found = [UNSET]
            with contextlib.suppress(ValueError):
                found = [self.root.cell_contents]
        for step in self.path:
            found.append(_follow(found[-1], step))
        return found


class _Identity:
    def __init__(self, target: object) -> None:
        self.target = target


def is_same(one: object, other: object) -> bool:
    if type(one) is _Identity and type(other) is _Identity:
        one, other = one.target, other.target
    return one is other or (type(one) is type(other) in SCALARS and one == other)


def readings_of(function: object) -> list[Reading]:
    """Also those of the functions that it wraps or is given, and of those that it calls outside libraries."""
    found: list[Reading] = []
    seen: dict[tuple[int, ...], object] = {}

    def bind(reader: CodeType, name: str, root: object) -> Reading:
        return Reading(reader, name, root, (), is_selected=False)

    def visit(value: object, given: tuple[object, ...], named: dict[str, object]) -> None:
        if type(value) is partial:
            return visit(value.func, (*value.args, *given), value.keywords | named)
        if type(value) is MethodType:
            return visit(value.__func__, (value.__self__, *given), named)
        if type(value) is not FunctionType:
            call = _follow(value, (".", "__call__"))
            return visit(call, given, named) if type(call) is MethodType else None
        if (key := tuple(map(id, (value, *given, *named.values())))) in seen:
            return None
        seen[key] = value
        code = value.__code__
        parameters = code.co_varnames[: code.co_argcount]
        bound = dict(zip(reversed(parameters), reversed(value.__defaults__ or ()), strict=False))
        bound |= (value.__kwdefaults__ or {}) | dict(zip(parameters, given, strict=False)) | named
        bound |= dict(zip(code.co_freevars, value.__closure__ or (), strict=True))
        variables = {name: bind(code, name, root) for name, root in bound.items()}
        for it in given[len(parameters) :]:
            note(bind(code, "an argument", it))
        for name in named.keys() - code.co_varnames:
            note(variables[name])
        for name, steps in _accesses(code):
            if name in variables:
                note(_extended(variables[name], steps, variables))
            elif name in code.co_names and type(value.__globals__.get(name, dis)) is not ModuleType:
                note(_extended(bind(code, name, value.__globals__), (("[", name), *steps), variables))
        return None

    def note(reading: Reading) -> None:
        value = reading.objects()[-1]
        code = getattr(value, "__code__", None) if type(value) in (MethodType, FunctionType) else None
        if code and reading.path:
            if not _is_library(code.co_filename, reading.reader.co_filename):
                visit(value, (), {})
            found.append(reading._replace(path=(*reading.path, _WHICH)))
        else:
            if code or type(value) is partial:
                visit(value, (), {})
            found.append(reading)

    visit(function, (), {})
    return found


def leaves(value: object, path: Path = ()) -> Iterator[tuple[Path, object]]:
    """The scalars in a value and the objects, whose attributes follow. It ends on cycles too."""
    seen: set[int] = set()
    pending = deque([(path, value)])
    while pending:
        at, value = pending.popleft()
        kind = type(value)
        if not issubclass(kind, _CONTAINERS):
            yield at, value
        if kind in SCALARS or id(value) in seen or len(at) > len(path) + _MAX_DEPTH:
            continue
        seen.add(id(value))
        pending.extend(((*at, step), part) for step, part in _parts(value))


@lru_cache(maxsize=1024)
def _is_library(name: str, callers: str) -> bool:
    """What a library keeps, such as a connection's state, is no item of the workflow's."""
    file, caller = Location(name), Location(callers)
    is_installed = not {"site-packages", "dist-packages"}.isdisjoint(file.parts)
    return file.parent != caller.parent and (is_installed or any(map(file.is_relative_to, _LIBRARIES)))


def _parts(value: Any) -> list[tuple[Step, object]]:
    kind = type(value)
    if issubclass(kind, dict):
        return [(("[", key), it) for key, it in dict.copy(value).items()]
    if issubclass(kind, (set, frozenset)):
        return [(("[", it), True) for it in tuple(value)]
    if issubclass(kind, _CONTAINERS):
        return [(("[", index), it) for index, it in enumerate(tuple(value))]
    if issubclass(kind, (type, ModuleType, FunctionType, _Identity)):
        return []
    # A library's private state may be a cache, and one of the SDK's objects leads to all of the run.
    file = getattr(sys.modules.get(kind.__module__), "__file__", None)
    is_own = bool(file) and not _is_library(file, "")
    slots = [
        name for it in kind.__mro__ for name, slot in vars(it).items() if type(slot) is MemberDescriptorType
    ]
    steps = [(".", name) for name in (*_fields(value), *slots) if is_own or not str(name).startswith("_")]
    return [(step, _follow(value, step)) for step in steps]


def _fields(value: object) -> Any:
    try:
        return object.__getattribute__(value, "__dict__")
    except (AttributeError, TypeError):
        return {}


def _follow(value: Any, step: Step) -> object:
    sign, key = step
    if step == _WHICH:
        return value if value is UNSET else _Identity(value.__self__ if type(value) is MethodType else value)
    with contextlib.suppress(AttributeError, LookupError, TypeError):
        if sign == "[":
            kind: Any = next((it for it in _CONTAINERS if issubclass(type(value), it)), object)
            return dict.get(value, key, UNSET) if kind is dict else kind.__getitem__(value, key)
        if key in (fields := _fields(value)):
            return fields[key]
        found = next((vars(it)[key] for it in type(value).__mro__ if key in vars(it)), UNSET)
        if type(found) is MemberDescriptorType:
            return found.__get__(value)
        function = found.fget if type(found) is property else found
        return MethodType(function, value) if type(function) is FunctionType else found
    return UNSET


def _extended(reading: Reading, steps: Path, variables: dict[str, Reading]) -> Reading:
    """Goes as far as it can. What it stops at counts as read whole, as the dict does in `order.items()`."""
    for sign, key in steps:
        value, is_selected = reading.objects()[-1], sign == "?"
        if sign == "get":
            sign, key = ("[", key) if issubclass(type(value), dict) else (".", sign)
        if is_selected:
            sign, key = "[", variables[key].objects()[-1] if key in variables else UNSET
            if type(key) not in (str, int):
                break
        is_container = issubclass(type(value), _CONTAINERS)
        is_leaf = type(value) in SCALARS or type(value) is MethodType
        is_of_other_kind = value is not UNSET and value is not None and is_container != (sign == "[")
        if (sign, key) != _WHICH and (is_leaf or is_of_other_kind):
            break
        reading = reading._replace(
            path=(*reading.path, (sign, key)), is_selected=reading.is_selected or is_selected
        )
    return reading


@lru_cache(maxsize=1024)
def _accesses(code: CodeType) -> list[tuple[str, Path]]:
    """Each variable with what is taken from it, as in `order.lines[0]`. What the code changes itself, such
    as a counter or a stack that the undos share on purpose, is left out."""
    operations: list[tuple[str, Any]] = []
    for it in dis.get_instructions(code):
        if it.opname.count("FAST") == 2:  # Two in one.
            operations += [
                (it.opname[: it.opname.index("_")] + "_FAST", it.argval[0]),
                ("LOAD_FAST", it.argval[1]),
            ]
        elif it.opname not in ("EXTENDED_ARG", "NOP"):
            operations.append(("BINARY_SUBSCR" if it.argrepr == "[]" else it.opname, it.argval))
    loads = ("LOAD_FAST", "LOAD_DEREF", "LOAD_GLOBAL")
    pairs = list(pairwise([*operations, ("", None), ("", None)]))
    read: list[tuple[str, Path]] = []
    assigned = [(name, ()) for op, name in operations if op in ("STORE_DEREF", "STORE_GLOBAL")]
    changed: list[tuple[str, Path]] = [*assigned]
    for start, (opname, name) in enumerate(operations):
        if not opname.startswith(loads):
            continue
        at = start + 1
        path: Path = ()
        while True:
            (op, argument), (then, _) = pairs[at]
            is_key = op in ("LOAD_CONST", "LOAD_SMALL_INT") or op.startswith(loads)
            item = ("?" if op.startswith(loads) else "[", argument)
            is_attribute = op in ("LOAD_ATTR", "LOAD_METHOD")
            if is_attribute and argument == "get" and then == "LOAD_CONST":
                path = (*path, ("get", pairs[at][1][1]))
                break
            if is_attribute and argument not in _ADDS | _TAKES:
                at, path = at + 1, (*path, (".", argument))
            elif is_key and then == "BINARY_SUBSCR" and type(argument) in (str, int):
                at, path = at + 2, (*path, item)
            else:
                break
        if op == "STORE_ATTR" or (op, then) == ("COPY", "LOAD_ATTR"):
            changed.append((name, (*path, (".", argument if op == "STORE_ATTR" else pairs[at][1][1]))))
        elif is_key and (then in ("STORE_SUBSCR", "DELETE_SUBSCR") or pairs[at][1] == ("COPY", 2)):
            changed.append((name, (*path, item)))
        elif not is_attribute or argument == "get":
            read.append((name, path))
        elif argument in _TAKES:
            changed.append((name, path))
        if (name, ()) not in assigned:
            read += [(name, (*path[:length], _WHICH)) for length in {0, len(path) if is_attribute else 0}]
    for inner in code.co_consts:  # Comprehensions and inner functions.
        if isinstance(inner, CodeType):
            read += [it for it in _accesses(inner) if it[0] in inner.co_freevars]
    return [it for it in dict.fromkeys(read) if it not in changed]
