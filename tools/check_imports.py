#!/usr/bin/env python3
"""Fails if files of the TypeScript SDK import each other in a circle, even only for types."""

import graphlib
import os
import re
import sys
from pathlib import Path

SOURCES = Path(__file__).resolve().parents[1] / "clients/typescript/src"


def imports_of(file: Path) -> list[Path]:
    names = re.findall(r'(?:from |import ?\(?)"(\.[^"]*)\.js"', file.read_text())
    return [Path(os.path.normpath(file.parent / f"{name}.ts")) for name in names]


try:
    graphlib.TopologicalSorter({file: imports_of(file) for file in SOURCES.rglob("*.ts")}).prepare()
except graphlib.CycleError as error:
    circle = (str(file.relative_to(SOURCES)) for file in reversed(error.args[1]))
    sys.exit(f"these files import each other in a circle: {' -> '.join(circle)}")
