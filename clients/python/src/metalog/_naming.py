"""Every name that a caller hands over passes through here, so that equal names always mean the same thing."""

from enum import Enum

from .errors import invalid, too_large


def encoded_name(what: str, text: str, limit: int) -> bytes:
    """A tag, a key, an event or an ID. Of any subclass of `str`, it is the characters that count."""
    try:
        name = text.encode()
    except (AttributeError, UnicodeEncodeError):
        raise invalid(f"{what} is not valid Unicode text") from None
    if not name:
        raise invalid(f"{what} is empty")
    if len(name) > limit:
        raise too_large(what, len(name), limit)
    return name


def characters_of(text: str) -> str:
    """`str` may give an enum's member as `Class.NAME`, though the member equals its value."""
    return str.__str__(text) if isinstance(text, str) else text


def spelling_of(what: str, name: object) -> str:
    """Any other name, such as a lock's or a queue's, or a number. A UUID or a URL may stand for its text.

    A name with two spellings is refused. Data may be stored under either, so to pick one could strand it.
    """
    if type(name) is str:
        return name
    if isinstance(name, bool):
        return str(name).lower()
    has_text = isinstance(name, int | float) or type(name).__str__ is not object.__str__
    if not has_text or isinstance(name, bytes | bytearray):
        raise invalid(f"{what} must be text, not {type(name).__name__}")
    printed = str(name)
    value = (
        characters_of(name)
        if isinstance(name, str)
        else str(name.value)
        if isinstance(name, Enum)
        else printed
    )
    if value != printed:
        advice = "pass the one that you mean as a plain string"
        raise invalid(f"{what} has the value {value!r}, but prints as {printed!r}: {advice}")
    return printed
