"""plant.py SOURCE COPY: copies a file of the source, with its edits from next_release.toml."""

import sys
import tomllib
from pathlib import Path

from mutations.run import ROOT, mutated

name, copy = sys.argv[1:]
source = (ROOT / name).read_text()
for edit in tomllib.loads(Path(__file__).with_name("next_release.toml").read_text())["edit"]:
    if edit["file"] == name:
        try:
            source = mutated(source, edit["old"], edit["new"])
        except ValueError as error:
            sys.exit(f"Adapt tests/upgrade/next_release.toml to {name}, since {error}")
Path(copy).write_text(source)
