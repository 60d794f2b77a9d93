"""One sequencer starts again while a storage node is dead or emptied."""

import shutil
import unittest

from operator_case import OperatorCase


class Excuse(OperatorCase):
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

    def test_three_sequencers_take_none(self) -> None:
        self.start_cluster()
        self.assertIn("need no excuse", self.refusal("member", "excuse", "storage1"))


if __name__ == "__main__":
    unittest.main()
