"""A workflow's failures, and how a terminal one is recorded so that every run catches it alike."""

import contextlib
from collections.abc import Iterator
from typing import Any

from ._values import Content, encode

# An error's attributes are extras. One that is large must not make the error too large to record.
_MAX_FIELD_BYTES = 16 << 10


class TerminalError(Exception):
    """A failure that is an answer, such as a declined card. It is recorded, and replayed like a result.

    A subclass comes back by its name, with those of its attributes that are JSON.
    """


class WaitTimeout(TerminalError):
    """The event didn't come in time. Every run sees the same."""


class Cancelled(TerminalError):
    """The workflow was cancelled. Operations that begin after it was raised work as usual, to compensate."""


class ChildCancelled(TerminalError):
    """Another workflow, whose result this one awaited, was cancelled. This one wasn't."""


class HistoryMismatch(Exception):
    """This code can't continue the history: it is another workflow, or has changed too much."""


def recorded_form(error: BaseException) -> Content | None:
    """None unless the error is terminal. A group is, if all its errors are, and the first stands for it."""
    if isinstance(error, BaseExceptionGroup):
        forms = [recorded_form(member) for member in error.exceptions]
        return forms[0] if all(forms) else None
    classes = [cls for cls in type(error).__mro__ if any(map(_is_root, cls.__mro__))]
    if not classes:
        return None
    content: Content = {"error": str(error)}
    if names := list(dict.fromkeys(cls.__name__ for cls in classes if not _is_root(cls))):
        content |= {"classes": names, "module": type(error).__module__}
    extras = vars(error) | ({} if error.args == (str(error),) else {"args": error.args})
    if fields := {name: value for name, value in extras.items() if _fits(value)}:
        content["fields"] = fields
    return content


def as_childs(outcome: Content) -> Content:
    """What another workflow is given for it. `except Cancelled` there must mean its own cancel."""
    if Cancelled.__name__ not in outcome.get("classes", ()):
        return outcome
    own = {field: value for field, value in outcome.items() if field != "error"}
    return {"error": outcome["error"], "classes": [ChildCancelled.__name__], "own": own}


def as_own(note: Content) -> Content:
    """Undoes `as_childs`."""
    return {"error": note["error"], **note["own"]} if "own" in note else note


def value_of(content: Content) -> Any:
    """Gives the recorded value, or raises the recorded error."""
    if "error" not in content:
        return content.get("value")
    message, fields = content["error"], dict(content.get("fields", {}))
    arguments = fields.pop("args", None)
    bases = _classes_of(content.get("classes", []), content.get("module"))
    arguments = tuple(arguments) if isinstance(arguments, list) else (message,)
    error = _make(bases[0], arguments, fields)
    # A class may make its message from an attribute that couldn't be recorded.
    if len(bases) > 1 or _message_of(error) != message:
        members = {"_stands_in": True, "__module__": bases[0].__module__, "__str__": lambda _: message}
        error = _make(type(bases[0].__name__, tuple(bases), members), arguments, fields)
    raise error


def _make(cls: type[Exception], arguments: tuple[Any, ...], fields: Content) -> Exception:
    error = cls.__new__(cls)  # A subclass's constructor may take anything.
    Exception.__init__(error, *arguments)
    vars(error).update(fields)
    return error


def _message_of(error: Exception) -> str | None:
    with contextlib.suppress(Exception):
        return str(error)
    return None


def _fits(value: Any) -> bool:
    with contextlib.suppress(TypeError, ValueError):
        return len(encode({"fields": [value]})) <= _MAX_FIELD_BYTES
    return False


def _is_root(cls: type) -> bool:
    """A process may hold several copies of the SDK, each with a TerminalError of its own."""
    return cls.__name__ == "TerminalError" and ".workflow._" in cls.__module__


def _family(cls: type[Exception]) -> Iterator[type[Exception]]:
    yield cls
    for child in cls.__subclasses__():
        if "_stands_in" not in vars(child):
            yield from _family(child)


def _classes_of(names: list[str], module: str | None) -> list[type[Exception]]:
    """The nearest of the named classes that this process has. Several may have the name, as when a class is
    defined in a function, and any of them must catch the error."""
    roots = [cls for cls in Exception.__subclasses__() if _is_root(cls)]
    known = [cls for root in roots for cls in _family(root)]
    found: list[type[Exception]] = []
    for name in names:
        if found := [cls for cls in known if cls.__name__ == name]:
            found = [cls for cls in found if cls.__module__ == module] or found
            break
    wanted = dict.fromkeys([*(found or roots), TerminalError])
    return [cls for cls in wanted if not any(cls in other.__mro__[1:] for other in wanted)]
