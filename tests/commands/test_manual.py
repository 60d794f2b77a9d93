"""The manual's sessions print what it says."""

import re
import shlex

from command_case import CommandCase
from local_cluster import ROOT


class Manual(CommandCase):
    def follow(self, page):
        blocks = re.findall(r"```console\n(.*?)```", (ROOT / page).read_text(), re.DOTALL)
        steps = "".join(blocks).split("$ metalog ")[1:]
        self.assertTrue(steps)
        for step in steps:
            command, _, expected = step.partition("\n")
            result = self.attempt(*shlex.split(command))
            self.assertEqual((result.stdout + result.stderr).decode(), expected, command)

    def test_concepts(self):
        self.follow("docs/concepts.md")

    def test_lifetime(self):
        self.follow("docs/lifetime.md")
