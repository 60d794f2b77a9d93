import json
import socket
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import metalog
from api import Api
from object_case import FOR_EVER, ObjectCase
from watching import eventually


class OverHttp(ObjectCase):
    def call(self, method, path, body=None, id=None, **query):
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        return Api(self.engines[0]["http"]).call(
            method, f"/v1/{path}", data, {"Idempotency-Key": id} if id else {}, query
        )

    def test_state(self):
        for verb, keys, op in ("apply", ["b"], {"take": 2}), ("transact", ["b", "a"], None):
            status, turn = self.call("POST", f"state/{verb}", op, verb, key=keys)
            self.assertEqual(status, 202)
            commit = {"states": keys, "operations": [turn["operations"][0] | {"answer": 7}]}
            statuses = [
                self.call("POST", "state/commit", commit, key=keys, turn=turn["turn"])[0] for _ in range(2)
            ]
            self.assertEqual(statuses, [200, 409])
            self.assertEqual(self.call("POST", f"state/{verb}", op, verb, key=keys), (200, {"answer": 7}))
        states = [{"key": "a", "version": 1, "state": "a"}, {"key": "c", "version": 0, "state": None}]
        self.assertEqual(self.call("GET", "state", key=["a", "c"]), (200, {"states": states}))
        self.assertEqual(self.call("GET", "state", key="a", mark="1-1")[0], 412)

    def test_a_repeated_clearing_spares_the_newer_state(self):
        state = metalog.State(self.client, "", lambda _, value: (value, None))
        state.apply("cleared", "old")
        expected = self.call("POST", "state/clear", None, "once", key="cleared")
        self.assertEqual(expected, (200, {"upto": self.client.latest("cleared").seq}))
        for left in None, "new":
            self.assertEqual(self.call("POST", "state/clear", None, "once", key="cleared"), expected)
            self.assertEqual(state.get("cleared"), left)
            state.apply("cleared", "new", id="taken")
        self.assertEqual(
            self.call("POST", "state/clear", None, "taken", key="cleared")[1]["error"], "id_reused"
        )

    def test_malformed_requests_change_nothing(self):
        done = {"id": "i", "op": 1, "answer": 1}
        for path, body, id, query in (
            ("apply", 1, None, {}),
            ("apply", b"{", "i", {}),
            ("apply", b'1,"op":2', "i", {}),
            ("apply", 1, "i", {"version": 0}),
            ("commit", {"states": [1], "operations": [done]}, None, {"turn": "0-x"}),
            ("commit", {"states": [1], "operations": [done]}, None, {"turn": "0-0-0"}),
            ("commit", {"states": [1, 2], "operations": [done]}, None, {"turn": "0-0"}),
            ("commit", {"states": [1], "operations": [{"id": "i"}]}, None, {"turn": "0-0"}),
            (
                "commit",
                b'{"states": [nope], "operations": [%b]}' % json.dumps(done).encode(),
                None,
                {"turn": "0-0"},
            ),
        ):
            self.assertEqual(
                self.call("POST", f"state/{path}", body, id, key="untouched", **query)[0], 400, body
            )
        self.assertIsNone(self.client.latest("untouched"))

    def test_a_queue(self):
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(self.call, "POST", "queues/take", name="q", wait=50, lease=FOR_EVER)
            self.assertEqual(
                [self.call("POST", "queues/put", [1], "one", name="q")[0] for _ in range(2)], [201, 200]
            )
        (job,) = waiting.result()[1]["jobs"]
        self.assertEqual((job["body"], self.call("GET", "queues", name="q")[1]["leased"]), ([1], 1))
        actions = [
            self.call("POST", "queues/settle", name="q", receipt=job["receipt"], action=it)[0]
            for it in ("extend", "ack", "extend", "nack")
        ]
        self.assertEqual(actions, [200, 200, 409, 400])
        many = {"jobs": [{"body": [1], "id": "one"}, {"body": 2}]}
        self.assertEqual(self.call("POST", "queues/put-many", many, name="q")[0], 400)
        put = self.call("POST", "queues/put-many", many, "call", name="q")
        self.assertEqual(put, (200, {"duplicates": [True, False]}))
        (job,) = self.call("POST", "queues/take", name="q")[1]["jobs"]
        done = self.call("POST", "queues/ack-many", {"receipts": [job["receipt"]]}, name="q")
        self.assertEqual((job["id"], done), ("call/2", (200, {"dead": []})))

    def test_a_lock_passes_over_a_waiter_that_has_hung_up(self):
        # With two threads, one of these names is likely to be served by another than the connection's.
        for name in "wxyz":
            fence = self.call("POST", "locks/acquire", None, "holder", name=name, lease=FOR_EVER)[1]["fence"]
            url = urlsplit(self.engines[0]["http"])
            with socket.create_connection((url.hostname, url.port)) as waiter:
                target = f"/v1/locks/acquire?name={name}&wait={FOR_EVER}"
                waiter.sendall(f"POST {target} HTTP/1.1\r\nIdempotency-Key: gone\r\n\r\n".encode())
                eventually("it waits", lambda name=name: self.call("GET", "locks", name=name)[1]["waiting"])
            eventually("it is gone", lambda name=name: not self.call("GET", "locks", name=name)[1]["waiting"])
            self.assertEqual(
                [
                    self.call("POST", f"locks/{verb}", name=name, fence=fence)[0]
                    for verb in ("renew", "release", "renew")
                ],
                [200, 200, 409],
            )

    def test_a_position(self):
        seqs = [self.client.append("feed", "").seq for _ in range(3)]
        self.assertEqual(
            self.call("PUT", "positions", name="p", seq=seqs[0], tag="feed"), (200, {"seq": seqs[0]})
        )
        self.assertEqual(self.call("GET", "positions", name="p")[1]["lag"], 2)
