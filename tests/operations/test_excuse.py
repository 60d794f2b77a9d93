"""The sequencers start again while storage nodes are dead or emptied."""

import shutil
import socket
import unittest

from operator_case import OperatorCase
from watching import eventually


class Excuse(OperatorCase):
    def idle_port(self) -> int:
        """Nothing listens on it while the test runs."""
        holder = self.enterContext(socket.socket())
        holder.bind(("127.0.0.1", 0))
        return holder.getsockname()[1]

    def test_a_sole_sequencer_waits_for_a_storage_node_until_that_is_excused(self) -> None:
        self.start_cluster("--sequencers", "1")
        self.do("append", "parcel", "kept")
        nodes = self.healthy_nodes()
        self.assertIn("leads already", self.do("member", "excuse", "storage1"))
        for name in ("storage1", "sequencer0"):
            self.stop(nodes[name])
        self.assertIn("can't reach", self.refusal("member", "excuse", "storage1"))
        self.start_node(nodes["sequencer0"])
        self.await_health(nodes["sequencer0"], 503, "If storage1 is dead")
        shutil.rmtree(nodes["storage1"]["dir"])
        self.start_node(nodes["storage1"])
        self.await_health(nodes["sequencer0"], 503, "storage1 can't, since its folder is empty")
        self.assertIn("no storage node named", self.refusal("member", "excuse", "sequencer0"))
        self.do("member", "excuse", "storage1")
        self.healthy_nodes()
        self.assertIn("kept", self.do("read", "parcel"))

    def test_none_is_taken_against_a_storage_node_that_knows_better(self) -> None:
        self.start_cluster("--sequencers", "1")
        sequencer = self.leader()
        self.stop(sequencer)
        shutil.rmtree(sequencer["dir"])
        self.start_node(sequencer)
        self.await_health(sequencer, 503, "that this sequencer lacks")
        self.assertIn("no excuse counts", self.refusal("member", "excuse", "storage1"))

    def test_three_sequencers_wait_for_dead_witnesses_until_those_are_excused(self) -> None:
        self.start_cluster()
        self.do("append", "parcel", "kept")
        nodes = self.healthy_nodes()
        self.assertIn("leads already", self.do("member", "excuse", "storage1"))
        sequencers = [nodes[f"sequencer{number}"] for number in range(3)]
        for node in (nodes["storage1"], nodes["storage2"], *sequencers):
            self.stop(node)
        for node in sequencers:
            self.start_node(node)
        for name in ("storage1", "storage2"):
            eventually(
                "the status names the way out",
                lambda: "metalog member excuse" in self.attempt("status").stdout,
            )
            self.do("member", "excuse", name)
        self.await_status("a sequencer leads", lambda status: status["shards"])
        self.start_node(nodes["storage1"])
        self.assertIn("kept", self.do("read", "parcel"))

    def test_a_file_of_three_excuses_nothing_for_a_metalog_of_one(self) -> None:
        self.start_cluster("--sequencers", "1")
        nodes = self.healthy_nodes()
        for name in ("storage1", "sequencer0"):
            self.stop(nodes[name])
        self.start_node(nodes["sequencer0"])
        self.await_health(nodes["sequencer0"], 503, "If storage1 is dead")
        with (self.cluster.dir / "cluster.toml").open("a") as config:
            for port in (self.idle_port(), self.idle_port()):
                config.write(
                    f'[[node]]\nname = "later{port}"\nrole = "sequencer"\n'
                    f'address = "127.0.0.1:{port}"\ndir = "later{port}"\n'
                )
        self.assertIn("may be an old copy", self.refusal("member", "excuse", "storage1"))


if __name__ == "__main__":
    unittest.main()
