"""A node that may open too few files to start."""

import subprocess

from local_cluster import METALOG
from operator_case import OperatorCase
from watching import eventually


class FileLimit(OperatorCase):
    def test_the_node_names_the_cause(self) -> None:
        self.start_cluster()
        node = self.healthy_nodes()["storage0"]
        self.stop(node)
        config = self.cluster.dir / "cluster.toml"
        for limit in range(8, 19):
            with self.subTest(limit=limit):
                said = self.complaint(
                    f"ulimit -n {limit}", "node", "--config", str(config), "--name", "storage0"
                )
                self.assertIn("open files", said)

    def complaint(self, setup: str, *arguments: str) -> str:
        """What the program has logged by the time that it ends or speaks of open files."""
        log = self.cluster.dir / "complaint"
        command = ["sh", "-c", f'{setup}; exec "$@"', "sh", METALOG, *arguments]
        with log.open("w") as output, subprocess.Popen(command, stderr=output) as process:
            try:
                eventually(
                    "it ends or complains",
                    lambda: process.poll() is not None or "open files" in log.read_text(),
                )
            finally:
                process.kill()
        return log.read_text()
