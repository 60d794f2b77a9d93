"""The guide's programs print what their comments say, and the TypeScript SDK does what Python's does."""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from local_cluster import ROOT
from object_case import ObjectCase


class Guide(ObjectCase):
    def output(self, *command):
        environment = {**os.environ, "METALOG_ENDPOINT": self.engines[0]["address"]}
        done = subprocess.run(command, env=environment, capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        return done.stdout.splitlines()

    def program(self, language):
        return "".join(
            re.findall(rf"```{language}\n(.*?)```", (ROOT / "docs/state.md").read_text(), re.DOTALL)
        )

    def test_python(self):
        program = self.program("python")
        self.assertEqual(self.output(sys.executable, "-c", program), re.findall(r"print.*  # (.*)", program))

    def test_typescript(self):
        app, program = Path(self.enterContext(tempfile.TemporaryDirectory())), self.program("ts")
        (app / "node_modules").mkdir()
        (app / "node_modules/metalog").symlink_to(ROOT / "clients/typescript")
        (app / "guide.mts").write_text(program)
        self.output(
            ROOT / "node_modules/.bin/tsc",
            "--strict",
            "--module",
            "nodenext",
            "--skipLibCheck",
            app / "guide.mts",
        )
        self.assertEqual(self.output("node", app / "guide.mjs"), re.findall(r"; // (.*)", program))

    def test_the_rest_of_typescript(self):
        self.output("node", Path(__file__).with_name("node_objects.js"))
