import re
import subprocess
from typing import Any

from local_cluster import METALOG
from operator_case import OperatorCase
from test_restarts import free_address
from watching import PATIENCE_S

HALTED = 3


class Identity(OperatorCase):
    def run_node(self, name: str, config: str) -> subprocess.CompletedProcess[str]:
        """Runs it until it ends by itself, with this text in place of the cluster's file."""
        other = self.cluster.dir / "other.toml"
        other.write_text(config)
        command = [METALOG, "node", "--config", str(other), "--name", name]
        return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)

    def config(self) -> str:
        return (self.cluster.dir / "cluster.toml").read_text()

    def assert_twin_is_refused(self, node: dict[str, Any], address_lines: str) -> None:
        config = self.config().replace(f'address = "{node["address"]}"', address_lines)
        config = config.replace(node["http"].removeprefix("http://"), free_address())
        config = re.sub(rf'^((dir|pid_file) = ".*{node["name"]})', r"\1-twin", config, flags=re.MULTILINE)
        twin = self.run_node(node["name"], config)
        self.assertEqual(twin.returncode, HALTED, twin)
        self.assertIn("another process runs under this node's name", twin.stderr)

    def test_a_second_process_under_a_name_is_refused_and_status_shows_it(self) -> None:
        self.start_cluster("--relays", "1")
        nodes = self.healthy_nodes()
        names = ["sequencer0", "sequencer1", "sequencer2", "storage0", "relay0"]
        with self.load():
            for name in names:
                self.assert_twin_is_refused(nodes[name], f'address = "{free_address()}"')
        after = self.await_status("only the twins are amiss", lambda it: len(it["problems"]) == len(names))[
            "nodes"
        ]
        self.assertEqual([after[name]["pid"] for name in names], [nodes[name]["pid"] for name in names])
        self.assertCountEqual([twin["node"] for twin in self.status()["twins"]], names)
        self.assertIn("a second process has lately run as storage0", self.refusal("status", "--check"))

    def test_so_is_a_second_process_of_the_only_sequencer(self) -> None:
        self.start_cluster("--sequencers", "1")
        node = self.leader()
        with self.load():
            self.assert_twin_is_refused(node, f'address = "{free_address()}"')
            self.assert_twin_is_refused(node, f'address = "{node["address"]}"\nlisten = "{free_address()}"')
            self.assertEqual(self.leader()["pid"], node["pid"])
            self.stop(node)
            self.do("up")

    def test_a_node_leaves_a_folder_alone_that_is_not_as_it_left_it(self) -> None:
        self.start_cluster("--storage-loops", "2")
        self.do("append", "parcel", "sent")
        node = self.healthy_nodes()["storage0"]
        self.stop(node)
        mistakes = {
            ("storage0", "loops = 2", "loops = 1"): "loops are fixed",
            ("storage0", "loops = 2", "loops = 3"): "joined the cluster with 2",
            ("db0", 'name = "storage0"', 'name = "db0"'): "holds the data of the storage node storage0",
        }
        for (name, right, wrong), cause in mistakes.items():
            self.assertIn(cause, self.run_node(name, self.config().replace(right, wrong)).stderr)
        self.do("up")
        self.healthy_nodes()
        self.assertIn("sent", self.do("read", "parcel"))
