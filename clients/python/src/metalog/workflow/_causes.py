"""How an error that isn't recorded as an outcome is shown to an operator."""

import traceback
from collections.abc import Iterator

from ._errors import is_only_cancels, recorded_form

_MOST_CAUSES = 4
_MAX_FAILURE_CHARACTERS = 1000


def summary_of(error: BaseException) -> str:
    """Its class and message, and then its causes'. A wrapper's own message seldom says what went wrong."""
    summary = _line_of(error)
    for _ in range(_MOST_CAUSES):
        if (cause := _cause_of(error)) is None:
            break
        if (line := _line_of(cause)) not in summary:
            summary += f" (caused by {line})"
        error = cause
    return summary


def failure_of(error: BaseException) -> str:
    """The same, for a record."""
    return summary_of(error)[:_MAX_FAILURE_CHARACTERS]


def errors_within(error: BaseException, wrappers: int = 0) -> Iterator[BaseException]:
    """The error itself, a group's members, and those that it was raised `from`."""
    yield error
    for member in error.exceptions if isinstance(error, BaseExceptionGroup) else ():
        yield from errors_within(member, wrappers)
    if error.__cause__ and wrappers < _MOST_CAUSES:
        yield from errors_within(error.__cause__, wrappers + 1)


def culprit_of(error: BaseException) -> BaseException:
    """A group fails a run by its first error that isn't terminal."""
    while isinstance(error, BaseExceptionGroup):
        members = error.exceptions
        error = next((it for it in members if not (recorded_form(it) or is_only_cancels(it))), members[0])
    return error


def _line_of(error: BaseException) -> str:
    return "".join(traceback.format_exception_only(type(error), error)).rstrip()


def _cause_of(error: BaseException) -> BaseException | None:
    if isinstance(error, BaseExceptionGroup):
        return culprit_of(error)
    if error.__suppress_context__ or not (context := error.__context__):
        return error.__cause__
    # A step may be called from a workflow's handler, whose error has nothing to do with the step's.
    frames = {frame for frame, _ in traceback.walk_tb(error.__traceback__)}
    return context if context.__traceback__ and context.__traceback__.tb_frame in frames else None
