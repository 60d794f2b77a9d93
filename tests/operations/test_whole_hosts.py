"""Whole hosts join and leave a cluster, as the manual says."""

import json
import subprocess
import tempfile
import unittest
from pathlib import Path

from local_cluster import METALOG
from watching import PATIENCE_S, eventually


class WholeHosts(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.file = self.folder / "cluster.toml"

    def run_command(self, *words: str, hosts: str = "") -> subprocess.CompletedProcess[str]:
        target = [] if hosts else ["--endpoint", "127.0.2.2:7404"]
        return subprocess.run(
            [METALOG, *words, *target],
            input=hosts,
            cwd=self.folder,
            capture_output=True,
            text=True,
            timeout=PATIENCE_S,
            check=False,
        )

    def do(self, *words: str, hosts: str = "") -> str:
        result = self.run_command(*words, hosts=hosts)
        self.assertEqual(result.returncode, 0, result)
        return result.stdout

    def start_host(self, number: int) -> None:
        for role in "sequencer", "storage", "engine":
            command = [METALOG, "node", "--config", str(self.file), "--name", f"{role}{number}", "--insecure"]
            node = subprocess.Popen(command, stderr=subprocess.DEVNULL)
            self.addCleanup(node.wait)
            self.addCleanup(node.kill)

    def test_one_takes_the_place_of_another(self) -> None:
        config = ["config", "-", "--data-dir", "data"]
        small = ["--shards", "4", "--set", "storage.segment=1MiB", "--set", "sequencer.file=1MiB"]
        advice = self.do(*config, "--insecure", *small, hosts="127.0.2.1\n127.0.2.2\n127.0.2.3")
        self.assertIn("METALOG_ENDPOINT=127.0.2.1:7404,127.0.2.2:7404,127.0.2.3:7404\n", advice)
        for number in range(3):
            self.start_host(number)
        eventually("it serves", lambda: self.run_command("status", "--check").returncode == 0)
        for host, reason in ("127.0.2.1", "only 2 of the 3 sequencer"), ("127.0.2.9", "no member runs on"):
            words = ["member", "remove", "--host", host, "--timeout", str(PATIENCE_S)]
            self.assertIn(reason, self.run_command(*words).stderr)

        edited = self.file.read_text() + "# A note, with no end of line"
        self.file.write_text(edited)
        self.do(*config, "--add", hosts="127.0.2.4 sequencer storage engine")
        self.assertTrue(self.file.read_text().startswith(edited))
        self.start_host(3)
        patient = ["--timeout", str(PATIENCE_S)]
        self.do("member", "add", "--host", "127.0.2.4", "--config", "cluster.toml", *patient)
        self.do("member", "remove", "--host", "127.0.2.1", *patient)
        nodes = json.loads(self.do("status", "--json", *patient))["nodes"]
        self.assertEqual(
            {node["name"] for node in nodes if node["role"] != "engine"},
            {f"{role}{number}" for role in ("sequencer", "storage") for number in (1, 2, 3)},
        )
