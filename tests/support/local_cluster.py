"""A cluster made by `metalog up` in a temporary folder, for tests in Python."""

import contextlib
import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
METALOG = os.environ.get("METALOG_BINARY", str(ROOT / "build/bin/metalog"))


class LocalCluster:
    def __init__(self, *up_flags: str, prepare: Callable[[Path], None] | None = None) -> None:
        self.dir = Path(tempfile.mkdtemp(prefix="metalog-"))
        if prepare:
            prepare(self.dir)
        try:
            self.run("up", *up_flags)
        except subprocess.CalledProcessError:
            # It leaves its nodes running. The logs stay, for whoever looks into it.
            subprocess.run([METALOG, "down", "--dir", str(self.dir)], check=False)
            raise

    def run(self, *arguments: str, prepare: Callable[[], None] | None = None) -> str:
        command = [METALOG, *arguments, "--dir", str(self.dir)]
        return subprocess.run(
            command, check=True, stdout=subprocess.PIPE, text=True, preexec_fn=prepare
        ).stdout

    def nodes(self, role: str | None = None) -> list[dict[str, Any]]:
        status = json.loads(self.run("status", "--json"))
        return [node for node in status["nodes"] if role in (None, node["role"])]

    def close(self) -> None:
        self.run("down")
        shutil.rmtree(self.dir)


def files_with(folder: Path, content: bytes) -> list[Path]:
    """The files under the folder that have these bytes. A running node may delete some meanwhile."""
    found = []
    for parent, _, names in os.walk(folder):
        for path in (Path(parent, name) for name in names):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file() and content in path.read_bytes():
                    found.append(path)
    return found
