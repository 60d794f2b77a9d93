"""The programs in the SDKs' pages run as they stand."""

import os
import re
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from conformance_cluster import ConformanceCluster
from local_cluster import ROOT


def programs(language):
    for page in ("workflows", "python", "typescript"):
        yield from re.findall(rf"```{language}\n(.*?)```", (ROOT / f"docs/{page}.md").read_text(), re.DOTALL)


class Docs(unittest.TestCase):
    def setUp(self):
        cluster = ConformanceCluster()
        self.addCleanup(cluster.close)
        self.environment = {**os.environ, "METALOG_ENDPOINT": cluster.names["engine0"]}

    def output(self, *command):
        done = subprocess.run(command, env=self.environment, capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        return done.stdout

    def check(self, outputs):
        self.assertRegex(outputs[0], r"(?s)charged 10 EUR with the key [0-9a-f]{32}.*cleared")
        self.assertRegex(outputs[1], r"(?s)reserve .*charge ")

    def test_python(self):
        self.check([self.output(sys.executable, "-c", program) for program in programs("python")])

    def test_typescript(self):
        app = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (app / "node_modules").mkdir()
        (app / "node_modules/metalog").symlink_to(ROOT / "clients/typescript")
        sources = []
        for index, program in enumerate(programs("ts")):
            sources.append(app / f"{index}.mts")
            sources[-1].write_text(program)
        self.output(
            ROOT / "node_modules/.bin/tsc", "--strict", "--module", "nodenext", "--skipLibCheck", *sources
        )
        self.check([self.output("node", source.with_suffix(".mjs")) for source in sources])
