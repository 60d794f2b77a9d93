import json

from command_case import CommandCase


class Holds(CommandCase):
    def seqs(self, *arguments: str) -> list[int]:
        return [int(line.split("\t")[0]) for line in self.output("read", *arguments).splitlines()]

    def test_a_held_tag_is_listed_and_outlasts_trims_until_it_is_released(self) -> None:
        self.output("append", "account/\t1", "+10", "--hold")
        self.output("append", "account/\t1", "snapshot")
        self.output("append", "other", "x", "--hold")
        self.output("trim", "--before", "4")
        self.assertEqual(self.seqs("account/\t1"), [1, 2])
        self.assertRegex(self.output("held", "account/"), r"^account/\\t1\t\d+ s\t2 records\t\d+ bytes\n$")

        self.output("release", "account/\t1", "--before", "2")
        self.assertIn("trimmed", self.refusal("read", "account/\t1"))
        self.assertEqual(self.seqs("account/\t1", "--after", "1"), [2])
        listed = [json.loads(line) for line in self.output("held", "--json").splitlines()]
        self.assertEqual({it["tag"]: it["first"] for it in listed}, {"account/\t1": 2, "other": 3})

        self.output("release", "account/\t1")
        self.assertEqual(self.output("append", "other", "y", "--release"), "4\n")
        self.assertEqual(self.output("held"), "")
        self.assertIn("excludes", self.refusal("append", "other", "z", "--hold", "--release"))


class HoldIfNew(CommandCase):
    def test_only_a_tags_first_record_holds_it(self) -> None:
        self.output("append", "ended", "result")
        for tag in ("ended", "unstarted"):
            self.output("append", tag, "signal", "--hold-if-new")
        self.assertEqual([line.split("\t")[0] for line in self.output("held").splitlines()], ["unstarted"])
        self.assertIn("excludes", self.refusal("append", "other", "z", "--hold-if-new", "--release"))
