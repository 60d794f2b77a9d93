"""What `status`, /healthz and /metrics show when something is wrong, and that it can be put right."""

import os
import shutil
import signal

from operator_case import OperatorCase, metric
from watching import eventually


class Trouble(OperatorCase):
    def leaders_metric(self, name: str) -> float | None:
        return next((metric(node, name) for node in self.cluster.nodes() if node["leader"]), None)

    def test_a_lost_storage_node_shows_until_it_is_back(self) -> None:
        self.start_cluster()
        with self.load():
            self.stop(self.healthy_nodes()["storage0"], signal.SIGKILL)
            status = self.await_status(
                "it lags", lambda status: status["serving"] and status["nodes"]["storage0"]["lag"] > 100
            )
            nodes = status["nodes"]
            self.assertFalse(nodes["storage0"]["up"])
            self.assertTrue(all(shard["under_replicated"] for shard in status["shards"]))
            self.assertFalse(nodes["storage1"]["safe_to_stop"] or nodes["storage2"]["safe_to_stop"])
            self.assertRegex(self.do("status"), r"storage1 +up .* NO ")
            self.assertIn("4 of 4 shards under-replicated", self.refusal("status", "--check"))
            eventually("the metric rises", lambda: self.leaders_metric("shards_under_replicated") == 4)

            self.do("up")
            self.await_status(
                "all are safe to stop",
                lambda status: all(node["safe_to_stop"] for node in status["nodes"].values()),
            )
            eventually("the metric falls", lambda: self.leaders_metric("shards_under_replicated") == 0)

    def test_a_lost_storage_node_is_rebuilt_on_a_spare(self) -> None:
        self.start_cluster("--storage", "4", "--set", "sequencer.rebuild_after=1s")
        with self.load():
            self.stop(self.healthy_nodes()["storage0"], signal.SIGKILL)
            self.await_status(
                "its replicas are elsewhere",
                lambda status: (
                    status["nodes"]["storage0"]["replicas"] == 0
                    and not any(shard["under_replicated"] for shard in status["shards"])
                ),
            )
            self.do("member", "remove", "storage0")
            self.healthy_nodes()

    def lose_two_storage_nodes(self) -> None:
        nodes = self.healthy_nodes()
        for name in ("storage0", "storage1"):
            self.stop(nodes[name], signal.SIGKILL)
        self.await_status(
            "no shard serves",
            lambda status: all("needs 2 replicas" in shard["problem"] for shard in status["shards"]),
        )

    def test_beyond_f_shards_stop_and_say_why(self) -> None:
        self.start_cluster()
        with self.load():
            self.lose_two_storage_nodes()
            self.do("up")
        # This append may land later, and the history wouldn't have it.
        self.lose_two_storage_nodes()
        self.assertIn("unavailable", self.refusal("append", "tag", "data", "--timeout", "0.3"))
        self.assertIn("NOT SERVING", self.do("status"))
        eventually("it shows", lambda: self.leaders_metric("shards_stalled") == 4)

    def test_a_shard_that_is_down_pauses_the_retention_and_a_trim_still_works(self) -> None:
        self.start_cluster("--storage", "2", "--f", "1", "--set", "retention.age=1h")
        self.do("append", "parcel", "sent")
        eventually("records age", lambda: self.leaders_metric("retention_paused") == 0)
        self.stop(self.healthy_nodes()["storage0"], signal.SIGKILL)
        eventually("they don't", lambda: self.leaders_metric("retention_paused") == 1)
        # One witness is too few to confirm it.
        eventually("the leader takes it", lambda: "can't confirm it" in self.refusal("trim", "--before", "2"))
        self.await_status("the trim shows", lambda status: status["trimmed_before"] == 2)

    def test_a_learner_is_no_part_of_a_majority(self) -> None:
        self.start_cluster()
        self.do("append", "parcel", "sent")
        nodes = self.healthy_nodes()
        wiped, away, left = (nodes[f"sequencer{number}"] for number in range(3))
        self.stop(away)
        status = self.await_status(
            "it is missed", lambda status: not status["nodes"]["sequencer0"]["safe_to_stop"]
        )
        self.assertFalse(status["nodes"]["sequencer2"]["safe_to_stop"])

        self.stop(wiped, signal.SIGKILL)
        shutil.rmtree(wiped["dir"])
        self.start_node(wiped)
        for node in (wiped, left):
            self.await_health(node, 503, "no sequencer leads")
        for name in ("storage0", "engine0"):
            self.await_health(nodes[name], 503, "no answer from sequencer1, and after a restart sequencer0")
        self.assertEqual(metric(wiped, "sequencer_voter"), 0)
        self.assertIn("NOT SERVING", self.do("status"))

        self.do("up")
        self.assertEqual(metric(self.healthy_nodes()["sequencer0"], "sequencer_voter"), 1)
        self.assertIn("sent", self.do("read", "parcel"))

    def test_a_paused_node_is_unhealthy(self) -> None:
        self.start_cluster()
        with self.load():
            leader = self.leader()
            os.kill(leader["pid"], signal.SIGSTOP)
            try:
                self.await_status("it is missed", lambda status: not status["nodes"][leader["name"]]["up"])
                self.assertRegex(self.do("status"), f"{leader['name']} +unhealthy")
                self.await_appends()
            finally:
                os.kill(leader["pid"], signal.SIGCONT)
            self.healthy_nodes()

    def test_full_disks_refuse_appends_until_a_trim(self) -> None:
        self.start_cluster("--set", "storage.capacity=8MiB")
        nodes = self.healthy_nodes()
        self.do("append", "first", "kept")

        def refused() -> bool:
            return "disk_full" in self.attempt("append", "filler", "x" * 100_000, "--timeout", "1").stderr

        eventually("the disks are full", refused)
        status = self.await_status(
            "it shows", lambda status: any(node["disk_full"] for node in status["nodes"].values())
        )
        self.await_health(
            next(node for node in status["nodes"].values() if node["disk_full"]), 503, "the disk is full"
        )
        self.assertIn("kept", self.do("read", "first"))

        self.do("trim", "--before", self.do("tail").strip())
        for node in nodes.values():
            self.await_health(node, 200)
        self.healthy_nodes()
        self.do("append", "filler", "there is room again")
