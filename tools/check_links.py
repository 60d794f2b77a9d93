#!/usr/bin/env python3
"""Fails if a relative link in a Markdown file names no file, or no heading of that file."""

import re
import subprocess
import sys
from pathlib import Path


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or target.suffix != ".md" or anchor in anchors(target))


def links(page: Path) -> list[str]:
    prose = re.sub(r"```.*?```|`[^`\n]*`", "", page.read_text(), flags=re.DOTALL)
    return [link for link in re.findall(r"\]\(([^)\s]+)\)", prose) if ":" not in link]


def main() -> int:
    pages = map(Path, subprocess.check_output(["git", "ls-files", "*.md"], text=True).splitlines())
    broken = [(page, link) for page in pages for link in links(page) if not leads_somewhere(page, link)]
    for page, link in broken:
        print(f"{page}: broken link {link}")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
