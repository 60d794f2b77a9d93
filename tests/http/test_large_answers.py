"""An answer of any size harms no engine, and one that has no room hides no effect."""

import json
import socket
import unittest

import metalog
from api import Api
from local_cluster import LocalCluster
from metalog import request, workflow
from watching import PATIENCE_S


class LargeAnswers(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = cluster = LocalCluster("--engines", "1", "--set", "engine.memory=32MiB")
        cls.addClassCleanup(cluster.close)
        engine = cluster.nodes("engine")[0]
        cls.client = cls.enterClassContext(metalog.Client(engine["address"], timeout=PATIENCE_S))
        cls.api = Api(engine["http"])

    def test_a_page_ends_where_its_json_is_large_and_the_next_goes_on_from_there(self):
        tag, seqs = "escaped".ljust(255, "\1"), []
        for batch in range(8):
            entries = [metalog.Entry("", f"{batch}/{n}".ljust(128, "\0")) for n in range(1000)]
            first = self.client.append_batch(tag, entries).seq
            seqs += range(first, first + 1000)
        for backward, position in (False, "after"), (True, "upto"):
            seen, page = [], {"more": True, "next": None}
            while page["more"]:
                query = {"tag": tag, "limit": 100_000, "backward": backward, position: page["next"]}
                page = self.client.call(request.api("GET", "/v1/records", query))
                seen += [record["seq"] for record in page["records"]]
            self.assertEqual(seen, sorted(seqs, reverse=backward))

    def test_a_workflow_is_shown_whatever_its_signals_are_called(self):
        workflow.start(self.client, "shown", None)
        for n in range(17):
            self.client.append("shown", json.dumps({"event": "x" * 1_000_000}), id=f"signal/{n}")
        self.cluster.run("workflows", "cancel", "shown", "--force")
        shown = self.client.call(request.api("GET", "/v1/workflows/show", {"id": "shown"}))
        self.assertEqual([signal["event"] for signal in shown["untaken"]], ["x" * 1024] * 17)

    def has_room_for_a_slow_reader(self, tag):
        caller = self.enterContext(socket.socket())
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        host, port = self.api.address.split(":")
        caller.connect((host, int(port)))
        caller.sendall(f"GET /v1/records?tag={tag} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        return caller.recv(12).endswith(b"200")

    def test_a_take_gets_its_jobs_while_slow_readers_fill_the_room_for_answers(self):
        queue = metalog.Queue(self.client, "labels")
        for _ in range(10):
            queue.put("x" * 50_000)
        for tag, size in ("large", 1_000_000), ("small", 200_000):
            self.client.append(tag, bytes(size))
            all(self.has_room_for_a_slow_reader(tag) for _ in range(100))
        query = {"name": "labels", "max": 10, "timeout": 50}
        status, taken = self.api.call("POST", "/v1/queues/take", None, None, query)
        self.assertEqual((status, len(taken.get("jobs", ()))), (200, 10), taken.get("message"))
