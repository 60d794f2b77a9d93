"""What `metalog status` says from another machine, and after the file was edited."""

import json
import subprocess
from typing import Any

from local_cluster import METALOG
from operator_case import OperatorCase
from watching import eventually


class Status(OperatorCase):
    def from_afar(self, *flags: str) -> subprocess.CompletedProcess[str]:
        command = [METALOG, "status", "--endpoint", self.cluster.nodes("engine")[0]["address"], *flags]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def await_complaint(self, words: str) -> None:
        eventually(f"the check fails with: {words}", lambda: words in self.from_afar("--check").stderr)

    def edit(self, old: str, new: str) -> None:
        config = self.cluster.dir / "cluster.toml"
        self.assertIn(old, config.read_text())
        config.write_text(config.read_text().replace(old, new, 1))

    def test_engines_and_relays_show_from_another_machine(self) -> None:
        self.start_cluster("--relays", "2", "--engine-loops", "2")

        def up() -> list[str]:
            nodes: list[dict[str, Any]] = json.loads(self.from_afar("--json").stdout)["nodes"]
            return [node["name"] for node in nodes if node["up"] and node["role"] in ("engine", "relay")]

        eventually("all show, once each", lambda: up() == ["engine0", "engine1", "relay0", "relay1"])
        self.assertRegex(self.from_afar().stdout, r"\nNODE +STATE +RELEASE +ADDRESS +SAFE TO STOP ")
        self.stop(self.healthy_nodes()["relay1"])
        self.await_complaint("nodes down or unhealthy (relay1)")

    def test_a_node_that_listens_elsewhere_fails_the_check_and_stops_no_tag(self) -> None:
        self.start_cluster()
        node = self.healthy_nodes()["storage2"]
        self.stop(node)
        elsewhere = node["address"].replace("127.0.0.1", "127.0.0.2")
        self.edit('name = "storage2"', f'name = "storage2"\nlisten = "{elsewhere}"')
        self.start_node(node)
        self.await_complaint("storage2 is up, but engine0, engine1")
        self.assertRegex(self.do("status"), "storage2 +unreachable")
        for number in range(20):
            self.do("append", f"tag/{number}", "x")

    def test_a_changed_f_is_not_ignored_in_silence(self) -> None:
        self.start_cluster("--storage", "4")
        self.edit("\nf = 1", "\nf = 2")
        self.assertIn("the file here has shards = 4 and f = 2, but", self.refusal("status", "--check"))
        follower = next(node for node in self.cluster.nodes("sequencer") if not node["leader"])
        self.stop(follower)
        self.assertIn("keeps the shards = 4 and f = 1", self.attempt("up").stderr)
        self.await_complaint(f"{follower['name']}'s configuration has shards = 4 and f = 2")
        self.assertIn("f = 2", (self.cluster.dir / "logs" / f"{follower['name']}.log").read_text())

    def test_a_changed_domain_is_not_ignored_in_silence(self) -> None:
        self.start_cluster()
        self.edit(f'domain = "{self.healthy_nodes()["sequencer0"]["domain"]}"', 'domain = "elsewhere"')
        self.assertIn("`metalog member add sequencer0` applies that", self.refusal("status", "--check"))
        self.do("member", "add", "sequencer0")
        self.assertEqual(self.healthy_nodes()["sequencer0"]["domain"], "elsewhere")

    def test_a_command_fails_if_its_output_cannot_be_written(self) -> None:
        self.start_cluster()
        with open("/dev/full", "w") as full:
            command = [METALOG, "status", "--dir", str(self.cluster.dir)]
            result = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True, check=False)
        self.assertEqual(result.returncode, 1)
        self.assertIn("cannot write to standard output", result.stderr)

    def test_the_only_sequencer_can_move(self) -> None:
        self.start_cluster("--sequencers", "1")
        node = self.healthy_nodes()["sequencer0"]
        self.stop(node)
        self.edit(node["address"], node["address"].replace("127.0.0.1", "127.0.0.2"))
        self.start_node(node)
        self.do("member", "add", "sequencer0")
        self.do("append", "tag", "x")
        self.assertIn("127.0.0.2", self.healthy_nodes()["sequencer0"]["address"])
