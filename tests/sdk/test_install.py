"""Each SDK installs outside the checkout, from a package and from a git URL, and then works."""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from conformance_cluster import ConformanceCluster
from local_cluster import ROOT

LICENSE = (ROOT / "LICENSE").read_text()
VERSION = re.search(r"project\(metalog VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[1]
PYTHON_PROGRAM = """
import importlib.resources, metalog
assert importlib.resources.files(metalog).joinpath("py.typed").is_file()
print(metalog.workflow.run(metalog.Client(), "w", lambda context, _: context.step("s", lambda key: 42)))
"""
TYPESCRIPT_PROGRAM = """
import { Client, workflow } from "metalog";
const answer: number = await workflow.run(new Client(), "w", (context) => context.step("s", () => 42));
console.log(answer);
"""


class Install(unittest.TestCase):
    def setUp(self):
        cluster = ConformanceCluster()
        self.addCleanup(cluster.close)
        self.environment = {key: value for key, value in os.environ.items() if key != "PYTHONPATH"}
        self.environment["METALOG_ENDPOINT"] = cluster.names["engine0"]
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.repository = self.copy_of_checkout()

    def run_in(self, folder, *command):
        done = subprocess.run(command, cwd=folder, env=self.environment, capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        return done.stdout.strip()

    def copy_of_checkout(self):
        """So that uncommitted work is tested too, and nothing is built in the checkout."""
        copy = self.folder / "repository"
        shutil.copytree(ROOT / "clients", copy / "clients", ignore=shutil.ignore_patterns("dist", "build"))
        for name in ("package.json", "package-lock.json", ".npmrc", ".gitignore", "LICENSE", "README.md"):
            shutil.copy(ROOT / name, copy)
        self.run_in(copy, "git", "init", "-q")
        self.run_in(copy, "git", "add", ".")
        self.run_in(
            copy, "git", "-c", "user.name=test", "-c", "user.email=test@invalid", "commit", "-qm", "Copy"
        )
        return copy

    def check_python(self, requirement):
        # The system's packages lend it pip and setuptools, so no index is needed.
        self.run_in(
            self.folder, sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", "env"
        )
        python = self.folder / "env/bin/python"
        self.run_in(
            self.folder, python, "-m", "pip", "install", "--no-index", "--no-build-isolation", requirement
        )
        self.assertEqual(self.run_in(self.folder, python, "-c", PYTHON_PROGRAM), "42")
        [info] = self.folder.glob("env/lib/*/site-packages/metalog-*.dist-info")
        self.assertEqual(info.name, f"metalog-{VERSION}.dist-info")
        self.assertEqual([path.read_text() for path in info.rglob("LICENSE")], [LICENSE])
        self.assertIn("# Metalog", (info / "METADATA").read_text())

    def check_typescript(self, package):
        app = self.folder / "app"
        app.mkdir()
        (app / "package.json").write_text('{"type": "module"}')
        (app / "main.ts").write_text(TYPESCRIPT_PROGRAM)
        self.run_in(app, "npm", "install", "--prefer-offline", "--no-audit", package)
        self.assertEqual([path.name for path in app.glob("node_modules/[!.]*")], ["metalog"])
        installed = app / "node_modules/metalog"
        self.assertEqual(json.loads((installed / "package.json").read_text())["version"], VERSION)
        self.assertEqual((installed / "LICENSE").read_text(), LICENSE)
        self.assertIn("# Metalog", (installed / "README.md").read_text())
        options = [
            "--strict",
            "--module",
            "nodenext",
            "--skipLibCheck",
            "--typeRoots",
            ROOT / "node_modules/@types",
        ]
        self.run_in(app, ROOT / "node_modules/.bin/tsc", *options, "main.ts")
        self.assertEqual(self.run_in(app, "node", "main.js"), "42")

    def test_python_from_a_wheel(self):
        source = self.repository / "clients/python"
        self.run_in(
            self.folder, sys.executable, "-m", "pip", "wheel", "--no-index", "--no-build-isolation", source
        )
        self.check_python(next(self.folder.glob("metalog-*.whl")))

    def test_python_from_git(self):
        self.check_python(f"git+file://{self.repository}#subdirectory=clients/python")

    def test_typescript_from_a_tarball(self):
        (self.repository / "node_modules").symlink_to(ROOT / "node_modules")
        self.run_in(self.repository / "clients/typescript", "npm", "pack", "--pack-destination", self.folder)
        self.check_typescript(next(self.folder.glob("metalog-*.tgz")))

    def test_typescript_from_git(self):
        self.check_typescript(f"git+file://{self.repository}")
