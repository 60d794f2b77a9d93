import json
import os
import signal
import subprocess

from command_case import CommandCase
from local_cluster import METALOG, files_with

SECRET = b"a person's address"


class Erasing(CommandCase):
    def test_after_the_wait_no_file_has_the_data(self) -> None:
        further = [word for index in range(8) for word in ("--also", f"list/{index}")]
        self.output("append", "person", "--id", "trimmed", *further, stdin=SECRET * 20_000)
        self.output("append", "bystander", "kept data")
        self.output("trim", "--before", "2")
        for index in range(5):
            self.output("append", "person", "--id", str(index), *further, stdin=SECRET * 10**index)
        backup = str(self.cluster.dir / "backup")
        self.output("backup", backup)
        self.assertGreater(len(files_with(self.cluster.dir, SECRET)), 3)

        self.assertIn("No storage node's disk has the data", self.output("erase", "person", "--wait"))
        self.output("backup", backup)
        self.assertEqual(files_with(self.cluster.dir, SECRET), [])
        self.check_erased()
        for command in (["down"], ["restore", backup], ["up"]):
            self.cluster.run(*command)
        self.check_erased()
        self.assertEqual(files_with(self.cluster.dir, SECRET), [])

    def check_erased(self) -> None:
        self.assertIn("erased", self.refusal("read", "person", "--after", "1"))
        self.assertIn("erased", self.refusal("append", "person", "--id", "0", stdin=SECRET))
        scanned = [json.loads(line) for line in self.output("read", "--after", "1", "--json").splitlines()]
        self.assertEqual([each["seq"] for each in scanned], list(range(2, 8)))
        self.assertEqual({(each["id"], each["data"]) for each in scanned[1:]}, {("$erased", "")})
        self.assertEqual(self.output("read", "list/3", "--after", "1").count("$erased"), 5)
        self.assertIn("kept data", self.output("read", "bystander"))

    def test_the_wait_names_a_node_that_is_down_and_lasts_until_it_is_back(self) -> None:
        self.output("append", "person", stdin=SECRET)
        away = self.cluster.nodes("storage")[0]
        os.kill(away["pid"], signal.SIGKILL)
        command = [METALOG, "erase", "person", "--wait", *self.target]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=self.environment) as waiting:
            self.addCleanup(waiting.kill)
            assert waiting.stdout is not None
            self.assertTrue(any(away["name"] in line for line in waiting.stdout))
            self.cluster.run("up")
            self.assertIn("No storage node's disk has the data", waiting.stdout.read())
        self.assertEqual(waiting.returncode, 0)
        self.assertEqual(files_with(self.cluster.dir, SECRET), [])
