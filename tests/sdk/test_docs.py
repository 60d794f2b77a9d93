"""The programs in the SDKs' pages run as they stand."""

import os
import re
import shlex
import socket
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import metalog.workflow
from conformance_cluster import ConformanceCluster
from local_cluster import METALOG, ROOT


class Docs(unittest.TestCase):
    def setUp(self):
        # This keeps the port for the page's server, which can bind it too.
        reserved = self.enterContext(socket.socket())
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        self.port = str(reserved.getsockname()[1])
        up, *self.commands = self.programs("sh")[:3]
        cluster = ConformanceCluster(False, *shlex.split(up)[2:])
        self.addCleanup(cluster.close)
        self.environment = {**os.environ, "METALOG_ENDPOINT": cluster.names["engine0"]}

    def programs(self, language):
        names = ("first-workflow", "workflows", "python", "typescript")
        pages = ((ROOT / f"docs/{name}.md").read_text() for name in names)
        return re.findall(rf"```{language}\n(.*?)```", "".join(pages).replace("8000", self.port), re.DOTALL)

    def output(self, *command):
        done = subprocess.run(command, env=self.environment, capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        return done.stdout

    def check(self, server, *others):
        process = self.enterContext(subprocess.Popen(server, env=self.environment))
        self.addCleanup(process.kill)
        for line in "".join(self.commands).splitlines():
            self.output(METALOG, *shlex.split(line)[1:])
        with metalog.Client(self.environment["METALOG_ENDPOINT"], timeout=60) as client:
            result = metalog.workflow.result(client, "shipment/42", timeout=240)
        self.assertRegex(" ".join(result), r"charged 10 EUR with the key [0-9a-f]{32} cleared")
        outputs = "".join(self.output(*command) for command in others)
        self.assertRegex(outputs, r"(?s)reserve .*charge ")
        return outputs

    def test_python(self):
        outputs = self.check(*([sys.executable, "-c", program] for program in self.programs("python")))
        self.assertIn("Hello, Ada", outputs)

    def test_appending_and_reading(self):
        page = (ROOT / "docs/appending-and-reading.md").read_text()
        program = "".join(re.findall(r"```python\n(.*?)```", page, re.DOTALL))
        self.assertRegex(self.output(sys.executable, "-c", program), r"\d+ b'packed'\n\d+ b'sent'\n")

    def test_typescript(self):
        app = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (app / "node_modules").mkdir()
        (app / "node_modules/metalog").symlink_to(ROOT / "clients/typescript")
        sources = []
        for index, program in enumerate(self.programs("ts")):
            sources.append(app / f"{index}.mts")
            sources[-1].write_text(program)
        self.output(
            ROOT / "node_modules/.bin/tsc", "--strict", "--module", "nodenext", "--skipLibCheck", *sources
        )
        self.check(*(["node", source.with_suffix(".mjs")] for source in sources))
