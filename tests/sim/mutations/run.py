#!/usr/bin/env python3
"""Takes each safety rule out of a copy of the source, and shows whether the simulator notices."""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]

SUITES = ["sim_stories", "sequencer", "feed", "backup"]  # Those that tell stories on the simulator.

Edit = list[str]


def mutated(source: str, text: str, replacement: str) -> str:
    pattern = r"\s*".join(re.escape(token) for token in re.findall(r"\w+|\S", text))
    result, count = re.subn(pattern, lambda _: replacement, source)
    if count != 1:
        raise ValueError(f"the source has {count} of: {text}")
    return result


def output_of(*command: object) -> tuple[int, str]:
    done = subprocess.run([str(part) for part in command], capture_output=True, text=True)
    return done.returncode, done.stdout


class Copy:
    def __init__(self, folder: Path, jobs: int) -> None:
        self.folder = folder
        self.build = folder / "build"
        self.jobs = jobs
        shutil.copytree(
            ROOT, folder, ignore=shutil.ignore_patterns(".git", ".tools", "build*", "node_modules")
        )
        # Taking a rule out often leaves a variable unused, so warnings are off.
        configure = ["cmake", "-G", "Ninja", "-DCMAKE_CXX_FLAGS=-w", "-S", str(folder), "-B", str(self.build)]
        subprocess.run(configure, check=True, capture_output=True)

    def compile(self, edits: list[Edit]) -> None:
        """Builds with these edits, and then puts the source back."""
        paths = {self.folder / name for name, _, _ in edits}
        originals = {path: path.read_text() for path in paths}
        try:
            for name, text, replacement in edits:
                path = self.folder / name
                path.write_text(mutated(path.read_text(), text, replacement))
            code, log = output_of(
                "ninja",
                "-C",
                self.build,
                f"-j{self.jobs}",
                "metalog-sim",
                *(f"{suite}_test" for suite in SUITES),
            )
            if code != 0:
                raise ValueError(f"it doesn't compile:\n{log[-2000:]}")
        finally:
            for path, source in originals.items():
                path.write_text(source)

    def first_failing_seed(self, seeds: int) -> int | None:
        program = self.build / "bin/metalog-sim"
        _, log = output_of(program, "--count", seeds, "--jobs", self.jobs, "--max-failures", 1)
        return min(map(int, re.findall(r"FAILED seed (\d+)", log)), default=None)

    def failing_stories(self) -> list[str]:
        _, log = output_of(
            "ctest",
            "--test-dir",
            self.build,
            "-L",
            f"^({'|'.join(SUITES)})$",
            "-j",
            self.jobs,
            "--timeout",
            30,
        )
        return re.findall(r"^\s+\d+ - (\S+)", log, re.MULTILINE)


def main() -> int:
    mutations: dict[str, dict[str, list[Edit]]] = tomllib.loads((HERE / "mutations.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="which mutations (default: all)")
    parser.add_argument("--seeds", type=int, default=20_000, help="how many to try for each")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--check", action="store_true", help="only check that each still fits the source")
    args = parser.parse_args()
    if unknown := set(args.names) - set(mutations):
        parser.error(f"no such mutation: {', '.join(sorted(unknown))}")
    chosen = {name: mutations[name]["edits"] for name in args.names or mutations}
    for edits in chosen.values():
        for file, text, replacement in edits:
            mutated((ROOT / file).read_text(), text, replacement)
    if args.check:
        return 0

    missed = 0
    with tempfile.TemporaryDirectory() as folder:
        copy = Copy(Path(folder) / "metalog", args.jobs)
        copy.compile([])
        if already := copy.failing_stories():
            sys.exit(f"these stories fail with no mutation: {already}")
        print("| mutation | first failing seed | failing stories |\n| --- | --- | --- |")
        for name, edits in chosen.items():
            copy.compile(edits)
            seed, stories = copy.first_failing_seed(args.seeds), copy.failing_stories()
            missed += seed is None and not stories
            print(f"| {name} | {seed or 'none'} | {len(stories)} {' '.join(stories[:1])} |", flush=True)
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
