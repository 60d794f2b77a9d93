import re
import signal
import tomllib

from operator_case import OperatorCase


class Members(OperatorCase):
    def setUp(self) -> None:
        self.start_cluster("--set", "sequencer.rebuild_after=1d")

    def replicas(self) -> dict[str, int]:
        return {
            name: node["replicas"] for name, node in self.healthy_nodes().items() if node["role"] == "storage"
        }

    def sequencers(self) -> set[str]:
        return {name for name, node in self.healthy_nodes().items() if node["role"] == "sequencer"}

    def test_storage_nodes_are_added_drained_and_removed(self) -> None:
        with self.load():
            self.assertIn("Waiting for", self.do("member", "add", "new", "--role", "storage"))
            self.assertEqual(self.replicas(), {"storage0": 3, "storage1": 3, "storage2": 3, "new": 3})

            self.do("member", "drain", "storage0")
            self.assertEqual(self.replicas(), {"storage0": 0, "storage1": 4, "storage2": 4, "new": 4})
            self.assertTrue(self.healthy_nodes()["storage0"]["draining"])

            self.do("member", "add", "storage0")
            self.assertEqual(self.replicas(), {"storage0": 3, "storage1": 3, "storage2": 3, "new": 3})

            self.do("member", "remove", "storage1")
            self.assertEqual(self.replicas(), {"storage0": 4, "storage2": 4, "new": 4})

    def test_every_storage_node_is_replaced_alive_or_dead(self) -> None:
        with self.load():
            self.stop(self.healthy_nodes()["storage0"], signal.SIGKILL)
            for number in range(3):
                self.do("member", "replace", f"storage{number}", f"new{number}")
            self.assertEqual(self.replicas(), {"new0": 4, "new1": 4, "new2": 4})

    def test_a_successor_has_the_pins_in_the_file_too(self) -> None:
        file = self.cluster.dir / "cluster.toml"
        self.do("down")
        file.write_text(
            re.sub(r'(name = "storage\d"\n)', r"\1pinned_shards = [0, 1, 2, 3]\n", file.read_text())
        )
        self.do("up")
        self.healthy_nodes()
        unpinned = file.with_name("unpinned.toml")
        unpinned.write_text(re.sub(r'"storage0"\npinned_shards.*', '"new"', file.read_text()))
        refusal = self.refusal("member", "replace", "storage0", "new", "--config", str(unpinned))
        self.assertIn("add it to the pinned_shards of new", refusal)

        self.do("member", "replace", "storage0", "new")
        nodes = {node["name"]: node for node in tomllib.loads(file.read_text())["node"]}
        self.assertEqual(nodes["new"]["pinned_shards"], [0, 1, 2, 3])

    def test_every_sequencer_is_replaced_alive_or_dead(self) -> None:
        with self.load():
            self.stop(self.healthy_nodes()["sequencer0"], signal.SIGKILL)
            for number in range(3):
                self.do("member", "replace", f"sequencer{number}", f"new{number}")
            self.assertEqual(self.sequencers(), {"new0", "new1", "new2"})
            self.do("down")
            self.do("up")

    def test_sequencers_grow_to_five_and_lose_their_leader(self) -> None:
        with self.load():
            for name in ("fourth", "fifth"):
                self.do("member", "add", name, "--role", "sequencer")
            remaining = self.sequencers()
            self.assertEqual(len(remaining), 5)
            for _ in range(2):
                leader = self.leader()["name"]
                self.do("member", "remove", leader)
                remaining.remove(leader)
            self.assertEqual(self.sequencers(), remaining)

    def test_changes_that_would_harm_are_refused(self) -> None:
        for change in ("drain", "remove"):
            self.assertIn("add a storage node first", self.refusal("member", change, "storage0"))
        self.assertIn("no member is named 'storage9'", self.refusal("member", "remove", "storage9"))
        self.assertIn("no storage node is named", self.refusal("member", "drain", "sequencer0"))
        self.assertEqual(self.replicas(), {"storage0": 4, "storage1": 4, "storage2": 4})
