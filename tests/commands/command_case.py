"""A test case that runs the command line against a fresh local cluster."""

import os
import subprocess
import unittest

from local_cluster import METALOG, LocalCluster


class CommandCase(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = LocalCluster("--engines", "2", "--shards", "4", "--set", "retention.ids=1s")
        self.addCleanup(self.cluster.close)
        self.environment = {key: value for key, value in os.environ.items() if not key.startswith("METALOG_")}
        self.target = ["--dir", str(self.cluster.dir)]

    def attempt(self, *arguments: str, stdin: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        command = [METALOG, *arguments, *self.target]
        return subprocess.run(command, input=stdin, capture_output=True, env=self.environment, check=False)

    def output(self, *arguments: str, stdin: bytes = b"") -> str:
        result = self.attempt(*arguments, stdin=stdin)
        self.assertEqual(result.returncode, 0, result)
        return result.stdout.decode()

    def refusal(self, *arguments: str, stdin: bytes = b"") -> str:
        result = self.attempt(*arguments, stdin=stdin)
        self.assertGreater(result.returncode, 0, result)
        self.assertEqual(result.stdout, b"")
        return result.stderr.decode()
