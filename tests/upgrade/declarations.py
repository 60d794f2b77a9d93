"""Finds the declarations in our C++ source. It relies on the source's style, and is no general parser."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache

_TOKEN = re.compile(
    r"""//.*|/\*.*?\*/|^#.*|R"(\w*)\((?s:.*?)\)\1"|"(?:\\.|[^"\\])*"|\d[\w']*|'(?:\\.|[^'\\])+'|\w+|\s+|.""",
    re.MULTILINE,
)
_TYPE = re.compile(r"(?:template <.*?> )?(?:struct|enum class) (?:\w+::)*(\w+)[^(]*")
_VALUE = re.compile(
    r"(?:template <[^>]*> )?(?:using|(?:inline |static )?constexpr [^=({]+) (\w+)(?: = |\{).*"
)
_FUNCTION = re.compile(r"(?:template <[^>]*> )?[^=({]*?((?:\w+::)*(?:operator\(\)|operator[^(]+|~?\w+))\(")


@dataclass(frozen=True)
class Declaration:
    name: str
    text: str  # On one line, with no comments. A struct's has only its fields and constants.
    is_function: bool = False


def _statements(tokens: list[str]) -> Iterator[list[str]]:
    begin = depth = 0
    for end, token in enumerate(tokens, 1):
        depth += (token in "{(") - (token in "})")
        if depth == 0 and token in ";}":
            head = _joined(tokens[begin:end])
            if token == ";" or head.startswith(("namespace", "{", ",")) or _FUNCTION.match(head):
                yield tokens[begin:end]
                begin = end


def _joined(tokens: list[str]) -> str:
    text = re.sub(r"\b(public|protected|private):", "", "".join(tokens))
    return " ".join(text.split()).replace("( ", "(")


def _parse(tokens: list[str]) -> Iterator[Declaration]:
    for statement in _statements(tokens):
        text = _joined(statement)
        opening = statement.index("{") if "{" in statement else len(statement)
        head, body = _joined(statement[:opening]), statement[opening + 1 : -2 if text.endswith("};") else -1]
        if head.startswith(("namespace", "class ")):
            yield from _parse(body)
        elif (named := _TYPE.fullmatch(head)) and text.endswith("};"):
            if head.startswith("enum"):
                yield Declaration(named[1], f"{head} {{ {_joined(body).rstrip(',')} }}")
                continue
            members = map(_joined, _statements(body))
            fields = [
                one for one in members if not _FUNCTION.match(one) and not one.startswith(("struct", "enum"))
            ]
            yield Declaration(named[1], " ".join([head, "{", *fields, "}"]))
            yield from (inner for inner in _parse(body) if not _VALUE.fullmatch(inner.text))
        elif named := _VALUE.fullmatch(text):
            yield Declaration(named[1], re.sub("^(inline|static) ", "", text))
        elif (named := _FUNCTION.match(text)) and text.endswith("}"):
            yield Declaration(named[1], text, is_function=True)


@cache
def declarations_in(source: str) -> list[Declaration]:
    tokens = (found[0] for found in _TOKEN.finditer(source))
    return list(_parse([token for token in tokens if not token.startswith(("//", "/*", "#"))]))
