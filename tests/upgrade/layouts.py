#!/usr/bin/python3 -B
"""Pins today's formats in tests/upgrade/layouts. It needs no build. See docs/formats/changing.md."""

import hashlib
import re
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

from declarations import Declaration, declarations_in

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
PINS = HERE / "layouts"


class Source:
    def __init__(self, texts: dict[str, str]) -> None:
        self._texts = texts
        self._declarations = {path: declarations_in(text) for path, text in texts.items()}

    @staticmethod
    def read() -> dict[str, str]:
        paths = (path for path in (ROOT / "src").rglob("*") if path.suffix in (".h", ".cc"))
        return {str(path.relative_to(ROOT / "src")): path.read_text() for path in paths}

    def _nearest(self, path: str, name: str, scope: str = "") -> list[tuple[str, Declaration]]:
        """In the file, or else among what it includes, and so on."""
        seen, paths = {path}, {path}
        while paths:
            found = [(one, item) for one in paths for item in self._declarations[one] if item.name == name]
            opens_scope = rf"(namespace|class|struct) (\w+::)*{scope} [{{:f]"
            if found := [pair for pair in found if not scope or re.search(opens_scope, self._texts[pair[0]])]:
                return found
            included = re.findall(r'#include "(.*)"', "".join(self._texts[one] for one in paths))
            paths = (set(included) & self._texts.keys()) - seen
            seen |= paths
        return []

    def _roots(self) -> Iterator[tuple[str, Declaration]]:
        for path, items in self._declarations.items():
            yield from (
                (path, item) for item in items if re.match(r"struct .* k(Type|Subtype) = ", item.text)
            )
        for path, names in tomllib.loads((HERE / "formats.toml").read_text()).items():
            for name in names.split():
                if path not in self._texts or not (found := self._nearest(path, name)):
                    raise LookupError(f"src/{path} has no {name}: adapt tests/upgrade/formats.toml")
                yield from found

    def layouts(self) -> list[str]:
        pending = [pair for pair in self._roots() if not pair[1].is_function]
        reached = set(pending)
        while pending:
            path, item = pending.pop()
            for scope, name in re.findall(r"(?:(\w+)::)?\b(k?[A-Z]\w+)", item.text):
                used = {
                    pair for pair in self._nearest(path, name, scope) if not pair[1].is_function
                } - reached
                reached |= used
                pending += used
        return sorted({item.text for _, item in reached})

    def encoders(self) -> list[str]:
        """A digest of each function that packs bytes by hand."""
        return sorted(
            f"{path} {item.name} {hashlib.sha256(item.text.replace(' ', '').encode()).hexdigest()[:12]}"
            for path, item in self._roots()
            if item.is_function
        )

    def newest_version(self) -> tuple[int, str]:
        """With the release that brings it."""
        named = re.findall(
            r"ClusterVersion k\w+\{(\d+)\}; +// Release (\S+)\.", self._texts["common/base/release.h"]
        )
        return max((int(version), release) for version, release in named)


def is_released(release: str) -> bool:
    return f"## {release}" in (ROOT / "CHANGELOG.md").read_text().splitlines()


def keeps(old: str, layouts: list[str]) -> bool:
    """An enum, a variant and a bundle's item may gain at their ends, which changes no old value's bytes."""
    if re.match(r"enum |using \w+ = std::variant<", old):
        return any(new == old or new.startswith(old[:-2] + ", ") for new in layouts)
    if re.search(r" kType = 3[2-5];", old):
        return any(new.startswith(old[:-1]) for new in layouts)
    return old in layouts


def pinned(name: object) -> list[str]:
    path = PINS / f"{name}.txt"
    return path.read_text().splitlines() if path.exists() else []


def main() -> None:
    source = Source(Source.read())
    version, release = source.newest_version()
    if is_released(release) and source.layouts() != pinned(version):
        sys.exit(
            f"Release {release} has frozen version {version}. docs/formats/changing.md says how to add one."
        )
    for name, lines in (version, source.layouts()), ("encoders", source.encoders()):
        (PINS / f"{name}.txt").write_text("".join(line + "\n" for line in lines))


if __name__ == "__main__":
    main()
