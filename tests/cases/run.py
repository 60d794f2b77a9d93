#!/usr/bin/env python3
"""Runs a case in network, mount and process namespaces of its own. See README.md."""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
SCRIPTS = {path.stem: path for path in HERE.glob("scripts/*/*.py")}
RIGHT, SKIPPED = 0, 77
LIMIT_S = 400
ISOLATED = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
KEPT_SETTINGS = ("METALOG_BINARY", "METALOG_OLD_BINARY", "METALOG_NEXT_BINARY")


def listed(name):
    lines = (HERE / name).read_text().splitlines()
    return {line.split()[0] for line in lines if line and not line.startswith("#")}


def run(name, flags):
    env = {k: v for k, v in os.environ.items() if not k.startswith("METALOG_") or k in KEPT_SETTINGS}
    env |= {"PYTHONPATH": f"{HERE}:{ROOT}/clients/python/src", "PYTHONDONTWRITEBYTECODE": "1"}
    env["METALOG_LOOP_MEMORY"] = "1GiB"  # So that a case finds the same caches on every machine.
    env["PATH"] += f":{ROOT}/.tools/python/bin:{ROOT}/.tools/nginx/usr/sbin"
    case = [sys.executable, "-m", "kit", str(SCRIPTS[name]), *flags]
    # The shell stays as the namespace's first process, which collects the nodes that `metalog up` leaves.
    shell = ["bash", "-c", f'ip link set lo up && timeout --foreground -k 20 {LIMIT_S} "$@"; exit $?', "-"]
    with tempfile.TemporaryDirectory(prefix="case-", ignore_cleanup_errors=True) as folder:
        os.chmod(folder, 0o755)  # Some cases run a node as another user.
        return subprocess.run([*ISOLATED, *shell, *case], cwd=ROOT, env=env | {"TMPDIR": folder}).returncode


def main():
    names = sorted(SCRIPTS)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--allow-expected", action="store_true", help="skip a listed case that fails")
    parser.add_argument("name", choices=names, metavar="NAME")
    parser.add_argument("flags", nargs=argparse.REMAINDER, help="for the case, such as --control")
    arguments = parser.parse_args()
    if unknown := set().union(*map(listed, ("expected-failures", "timed", "covered", "limits"))) - set(names):
        sys.exit(f"these are listed, and are no cases: {sorted(unknown)}")
    if subprocess.run([*ISOLATED, "true"], stderr=subprocess.DEVNULL).returncode:
        print("it needs root, for its namespaces")
        return SKIPPED
    status = run(arguments.name, arguments.flags)
    if status != RIGHT and arguments.allow_expected and arguments.name in listed("expected-failures"):
        print("this is a known issue")
        return SKIPPED
    return status


if __name__ == "__main__":
    sys.exit(main())
