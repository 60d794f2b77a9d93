"""Requests that bring no date of their own: those of HTTP, and appends of the clients of 0.2.0."""

import contextlib
import http.client
import json
import os
import signal
import socket
import struct
import time
import unittest
from collections.abc import Iterator

from api import Api
from local_cluster import LocalCluster
from watching import eventually, pause

APPENDED, ERROR, TRIMMED = 4, 10, 5


class HttpCaller:
    def __init__(self, engine: dict[str, str]) -> None:
        self.connection = http.client.HTTPConnection(Api(engine["http"]).address, timeout=60)
        self.connection.connect()

    def send(self, key: str) -> None:
        self.connection.request("POST", "/v1/records?tag=t", b"", {"Idempotency-Key": key})

    def post(self, target: str) -> None:
        self.connection.request("POST", target, b"", {"Idempotency-Key": "key"})

    def answer(self) -> str:
        return str(json.load(self.connection.getresponse()).get("error", "appended"))

    def close(self) -> None:
        self.connection.close()


class OldClient:
    def __init__(self, engine: dict[str, str]) -> None:
        host, port = engine["address"].rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout=60)
        self.stream = self.socket.makefile("rb")
        self.socket.sendall(struct.pack("<IB4sHI", 11, 1, b"MLOG", 1, 0))

    def send(self, key: str) -> None:
        record = struct.pack("<BBBI", 1, len(key), 0, 0) + b"t" + key.encode()
        self.socket.sendall(struct.pack("<IBQIxI", 18 + len(record), 3, 1, 30_000, len(record)) + record)

    def answer(self) -> str:
        while True:
            message = self.stream.read(int.from_bytes(self.stream.read(4), "little"))
            if message[0] == APPENDED:
                return "appended"
            if message[0] == ERROR:
                return "trimmed" if message[9] == TRIMMED else repr(message)

    def close(self) -> None:
        self.stream.close()
        self.socket.close()


class LateRequests(unittest.TestCase):
    def setUp(self) -> None:
        cluster = LocalCluster("--engines", "2")
        self.addCleanup(cluster.close)
        self.engine, other = cluster.nodes("engine")
        self.other = Api(other["http"])

    def connect(self) -> list[HttpCaller | OldClient]:
        callers: list[HttpCaller | OldClient] = [HttpCaller(self.engine), OldClient(self.engine)]
        for caller in callers:
            self.addCleanup(caller.close)
        return callers

    def tail(self) -> int:
        return int(self.other.get("/v1/tail")[1]["seq"])

    def send_late(self, target: str) -> HttpCaller:
        """Its connection stays open, as a proxy's would."""
        caller = HttpCaller(self.engine)
        self.addCleanup(caller.close)
        caller.post(target)
        return caller

    def post(self, target: str) -> int:
        return self.other.raw("POST", target, b"", {"Idempotency-Key": "key"})[0]

    def trim_all(self) -> None:
        query = {"before": self.tail() + 1, "forget": "true"}
        self.assertEqual(self.other.call("POST", "/v1/trim", b"", None, query)[0], 200)

    @contextlib.contextmanager
    def paused_engine(self) -> Iterator[None]:
        pause(self.engine["pid"])
        try:
            yield
        finally:
            os.kill(self.engine["pid"], signal.SIGCONT)

    def test_a_paused_engine_makes_no_second_record(self) -> None:
        callers = self.connect() + self.connect()
        for index, caller in enumerate(callers):
            caller.send(f"early{index}")
            self.assertEqual(caller.answer(), "appended")
        with self.paused_engine():
            for _ in range(20):
                callers += self.connect()
            for index, caller in enumerate(callers):
                caller.send(f"id{index}")
                self.assertIn(self.other.append(b"", f"id{index}", tag="t")[0], (200, 201))
            self.trim_all()
            tail = self.tail()
        self.assertEqual({caller.answer() for caller in callers}, {"trimmed"})
        self.assertEqual(self.tail(), tail)

    def test_a_paused_engine_neither_starts_nor_signals_an_ended_workflow(self) -> None:
        targets = ["/v1/workflows/start?id=w", "/v1/workflows/signal?id=w&event=paid"]
        with self.paused_engine():
            callers = [self.send_late(target) for target in targets]
            self.assertEqual([self.post(target) for target in targets], [201, 201])
            self.assertEqual(self.post("/v1/workflows/cancel?id=w&force=true"), 200)
            self.trim_all()
            tail = self.tail()
        self.assertEqual({caller.answer() for caller in callers}, {"trimmed"})
        self.assertEqual(self.tail(), tail)

    def test_an_id_is_free_for_a_request_that_comes_after_the_trim(self) -> None:
        idle = self.connect()
        for index in range(4):
            self.other.append(b"", f"id{index}", tag="t")
        self.trim_all()
        eventually("the engine knows", lambda: Api(self.engine["http"]).get("/v1/records")[0] == 410)
        # It then looks at its sockets, which nothing shows. A stall spoils one of these pauses, not all.
        for _ in range(10):
            time.sleep(0.1)
            Api(self.engine["http"]).get("/healthz")
        for index, caller in enumerate(idle + self.connect()):
            caller.send(f"id{index}")
            self.assertEqual(caller.answer(), "appended")
