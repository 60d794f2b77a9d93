"""A queue's metrics belong to the engine, and not to the tokens that have used the queue."""

import hashlib
import unittest

import metalog
from secure_cluster import SecureCluster
from watching import PATIENCE_S, eventually, fetch, metrics


class QueueMetrics(unittest.TestCase):
    def setUp(self):
        self.cluster = SecureCluster("--engines", "1")
        self.addCleanup(self.cluster.close)
        self.engine = self.cluster.nodes("engine")[0]

    def connect(self, prefix):
        token = self.cluster.token("--read", prefix, "--append", prefix)
        return metalog.Client(self.engine["address"], token=token, timeout=PATIENCE_S)

    def shows(self, depth):
        line = f'metalog_queue_depth{{queue="{hashlib.sha256(b"a/q").hexdigest()[:16]}"}} {depth}\n'
        return line in fetch(self.engine["http"] + "/metrics")[1]

    def test_they_outlast_a_strangers_call_and_a_restart(self):
        with self.connect("a/") as owner, self.connect("b/") as stranger:
            metalog.Queue(owner, "a/q").put(1)
            eventually("the depth shows", lambda: self.shows(1))
            self.assertRaisesRegex(metalog.MetalogError, "^forbidden", metalog.Queue(stranger, "a/q").size)
            self.assertTrue(self.shows(1))
        self.cluster.run("down")
        self.cluster.run("up")
        eventually("the depth shows again", lambda: self.shows(1))

    def test_they_keep_no_session_of_a_producer(self):
        for job in range(40):
            with self.connect("a/") as producer:
                metalog.Queue(producer, "a/q").put(job)
        # An engine keeps the sessions of its last 16 tokens, and a few of its own.
        eventually(
            "the sessions close", lambda: metrics([self.engine["http"]]).get("engine_clients", 40) < 25
        )
