import json

from command_case import CommandCase


class Scans(CommandCase):
    def tags(self, *arguments: str) -> list[str]:
        return [line.split("\t")[1] for line in self.output("read", *arguments).splitlines()]

    def test_readers_share_the_log_or_a_prefix_of_its_tags(self) -> None:
        ships = [f"ship/{number}" for number in range(12)]
        for tag in ["depot", *ships]:
            self.output("append", tag, "x")
        self.assertEqual(self.tags("--prefix", "ship/"), ships)
        shares = [self.tags("--prefix", "ship/", "--share", f"{index}/3") for index in range(3)]
        self.assertCountEqual([tag for share in shares for tag in share], ships)
        self.assertEqual(json.loads(self.output("read", "--batches", "--json", "--limit", "1"))["seq"], 1)

        for share in ("3/3", "1", "-1/2", "0/0", "0/2x"):
            self.assertIn("share", self.refusal("read", f"--share={share}"))
        self.assertIn("excludes", self.refusal("read", "depot", "--prefix", "d"))
        self.assertIn("--json", self.refusal("read", "--batches"))
