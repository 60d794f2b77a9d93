#!/usr/bin/env python3
"""Runs clang-tidy on every C++ file, but for those that have passed before with the same inputs.

The inputs are the linter, its settings, the file's flags and all that the build saw it include. A file that
the build hasn't compiled since its last change is always checked.
"""

import functools
import hashlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD = ROOT / "build"
PASSED = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "metalog-tidy"
# Earlier versions also search the system's headers, which takes three times as long.
TIDY = "clang-tidy-22"


def output_of(*words: str) -> str:
    return subprocess.run(words, cwd=ROOT, check=True, stdout=subprocess.PIPE, text=True).stdout


@functools.cache
def state_of(name: str) -> tuple[str, int]:
    """Its path and content, which are the same in every checkout, and when it was last changed."""
    path = Path(os.path.normpath(BUILD / name))
    if not path.exists():
        return "", sys.maxsize
    digest = hashlib.sha256(path.read_bytes()).hexdigest()
    return f"{str(path).removeprefix(str(ROOT))} {digest}", path.stat().st_mtime_ns


def inputs_by_object() -> dict[str, list[str]]:
    found = {}
    for record in output_of("ninja", "-C", "build", "-t", "deps").strip().split("\n\n"):
        head, *names = record.splitlines() or [""]
        if head.endswith("(VALID)"):
            target = head.partition(":")[0]
            states = [state_of(name.strip()) for name in names]
            if max(changed for _, changed in states) <= (BUILD / target).stat().st_mtime_ns:
                found[target] = sorted(content for content, _ in states)
    return found


def stamps() -> dict[Path, Path]:
    """For each source, the file whose presence says that it has passed."""
    settings = [Path(name).read_text() for name in output_of("git", "ls-files", "*.clang-tidy").split()]
    settings.append(output_of(TIDY, "--version"))
    inputs = inputs_by_object()
    uses: dict[Path, list[list[str]]] = {}
    for entry in json.loads((BUILD / "compile_commands.json").read_text()):
        words = entry["command"].replace(str(ROOT), "").split()
        target = words[words.index("-o") + 1]
        uses.setdefault(Path(entry["file"]), []).append(words + inputs[target] if target in inputs else [])
    return {
        source: PASSED / hashlib.sha256(json.dumps([settings, each]).encode()).hexdigest()
        for source, each in uses.items()
        if all(each)
    }


def check(source: Path, stamp: Path | None) -> bool:
    if stamp and stamp.exists():
        return True
    done = subprocess.run([TIDY, "-p", BUILD, "--quiet", source], capture_output=True, text=True)
    if done.returncode != 0:
        print(done.stdout + done.stderr, end="", flush=True)
    elif stamp:
        stamp.touch()
    return done.returncode == 0


def main() -> int:
    os.chdir(ROOT)
    PASSED.mkdir(parents=True, exist_ok=True)
    known = stamps()
    sources = [ROOT / name for name in output_of("git", "ls-files", "*.cc").splitlines()]
    with ThreadPoolExecutor(int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))) as pool:
        verdicts = list(pool.map(lambda source: check(source, known.get(source)), sources))
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
