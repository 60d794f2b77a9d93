"""Late requests over HTTP, with a date and without, and appends of the clients of 0.2.0, which have none."""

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

    def send(self, key: str, follows: bool = False) -> None:
        self.connection.request("POST", "/v1/records?tag=t", b"", {"Idempotency-Key": key})
        if follows:
            redirect = self.connection.getresponse()
            redirect.read()
            target = "/v1/records" + redirect.headers["Location"]
            self.connection.request("POST", target, b"", {"Idempotency-Key": key})

    def post(self, target: str) -> None:
        self.connection.request("POST", target, b"", {"Idempotency-Key": "key"})

    def answer(self) -> str:
        body = json.load(self.connection.getresponse())
        return str(body.get("error", "appended" if "seq" in body else "done"))

    def close(self) -> None:
        self.connection.close()


class OldClient:
    def __init__(self, engine: dict[str, str]) -> None:
        host, port = engine["address"].rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout=60)
        self.stream = self.socket.makefile("rb")
        self.socket.sendall(struct.pack("<IB4sHI", 11, 1, b"MLOG", 1, 0))

    def send(self, key: str, follows: bool = False) -> None:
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
        cluster = self.cluster = LocalCluster("--engines", "2", "--set", "retention.ids=1s")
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

    def since(self) -> str:
        connection = http.client.HTTPConnection(self.other.address, timeout=60)
        with contextlib.closing(connection):
            connection.request("GET", "/v1/tail")
            return connection.getresponse().headers["Metalog-Since"]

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
        eventually(
            "the tags are forgotten",
            lambda: self.other.call("POST", "/v1/trim", b"", None, query)[1]["forgotten"],
        )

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
            self.assertEqual(self.post(f"/v1/workflows/cancel?id=w&force=true&upto={self.tail()}"), 200)
            self.trim_all()
            tail = self.tail()
        self.assertEqual({caller.answer() for caller in callers}, {"unavailable"})
        self.assertEqual(self.tail(), tail)

    def test_a_paused_engine_touches_nothing_that_came_after_the_request(self) -> None:
        date = self.other.append(b"old", tag="t", hold="true")[1]["seq"]
        targets = {
            "/v1/trim?before=3": "unavailable",
            f"/v1/release?tag=t&before=3&upto={date}": "conflict",
            f"/v1/records?tag=t&release=true&upto={date}": "conflict",
            f"/v1/workflows/cancel?id=w&upto={date}": "conflict",
            f"/v1/workflows/cancel?id=w&force=true&upto={date}": "conflict",
            f"/v1/workflows/cancel?id=w&stop_steps=true&upto={date}": "conflict",
            f"/v1/workflows/close-signals?id=w&upto={date}": "conflict",
        }
        with self.paused_engine():
            callers = [self.send_late(target) for target in targets]
            self.other.append(b"new", tag="t", hold="true")
            self.assertEqual(self.post("/v1/workflows/start?id=w"), 201)
            tail = self.tail()
        self.assertEqual([caller.answer() for caller in callers], list(targets.values()))
        self.assertEqual(len(self.other.get("/v1/records")[1]["records"]), tail)
        self.assertEqual(len(self.other.get("/v1/records", tag="t")[1]["records"]), 2)
        self.assertRegex(self.cluster.run("held", "t"), r"^t\t")

    def test_what_could_touch_something_later_is_refused_without_a_date(self) -> None:
        self.other.append(b"", tag="t", hold="true")
        self.assertEqual(self.post("/v1/workflows/start?id=w"), 201)
        tail = self.tail()
        for path, query in (
            ("erase", {"tag": "t"}),
            ("release", {"tag": "t"}),
            ("release", {"tag": "t", "before": 2}),
            ("records", {"tag": "t", "release": "true"}),
            ("workflows/cancel", {"id": "w"}),
            ("workflows/close-signals", {"id": "w"}),
        ):
            status, error = self.other.call("POST", f"/v1/{path}", b"", None, query)
            self.assertEqual((status, error["tail"], error["outcome"]), (400, tail, "not_applied"), query)
            self.assertIn(f"upto={tail}", error["message"])
        self.assertEqual(self.tail(), tail)
        self.assertEqual(len(self.other.get("/v1/records", tag="t")[1]["records"]), 1)
        self.assertRegex(self.cluster.run("held", "t"), r"^t\t")
        self.assertEqual(self.post("/v1/records?tag=t&release=true&if_last=1"), 201)

    def test_a_change_without_a_date_is_made_only_for_a_caller_that_follows_the_redirect(self) -> None:
        for method, target in (
            ("PUT", "/v1/schedules?prefix=bill/&cron=@yearly"),
            ("PUT", "/v1/functions?prefix=bill/&url=http://127.0.0.1:1/"),
            ("PUT", "/v1/limits?prefix=bill/&name=bank&concurrency=1"),
        ):
            caller, path = HttpCaller(self.engine), target.partition("?")[0]
            self.addCleanup(caller.close)
            caller.connection.request(method, target)
            self.assertEqual(caller.connection.getresponse().status, 307)
            self.assertNotIn(b"bill/", self.other.raw("GET", path)[1])
            self.assertEqual(self.other.raw(method, target)[0], 200)
            self.assertIn(b"bill/", self.other.raw("GET", path)[1])

    def test_an_attempt_with_since_makes_no_second_record_however_late_it_arrives(self) -> None:
        verbs = ("records?tag=t", "workflows/start?id=w", "workflows/signal?id=w&event=paid")
        targets = [f"/v1/{verb}&since={self.since()}" for verb in verbs]
        self.assertEqual([self.post(target) for target in targets], [201] * 3)
        self.assertEqual(self.post(f"/v1/workflows/cancel?id=w&force=true&upto={self.tail()}"), 200)
        self.trim_all()
        tail = self.tail()
        for target in targets:
            status, text = self.other.raw("POST", target, b"", {"Idempotency-Key": "key"})
            self.assertEqual(status, 410, text)
        self.assertEqual(self.tail(), tail)
        self.assertEqual(self.post(f"/v1/records?tag=t&since={self.since()}"), 201)

    def test_a_new_call_after_a_trim_is_never_refused_for_good(self) -> None:
        for key in "dated", "undated":
            self.other.append(b"", key, tag="t")
        with self.paused_engine():
            self.trim_all()
            callers = [HttpCaller(self.engine), HttpCaller(self.engine)]
            for caller, key, date in zip(
                callers, ("dated", "undated"), (f"&since={self.since()}", ""), strict=True
            ):
                self.addCleanup(caller.close)
                caller.connection.request("POST", f"/v1/records?tag=t{date}", b"", {"Idempotency-Key": key})
        dated, undated = (json.load(caller.connection.getresponse()) for caller in callers)
        self.assertIs(dated["duplicate"], False)
        self.assertTrue(undated.get("retry") or undated["duplicate"] is False, undated)

    def test_an_undated_append_or_put_that_may_be_a_repeat_is_sent_on_with_a_date(self) -> None:
        targets = ["/v1/records?tag=t", "/v1/queues/put?name=jobs"]

        def send(target: str, key: str) -> tuple[int, str]:
            connection = http.client.HTTPConnection(self.other.address, timeout=60)
            with contextlib.closing(connection):
                connection.request("POST", target, b"1", {"Idempotency-Key": key})
                response = connection.getresponse()
                return response.status, response.headers.get("Location", "")

        self.assertEqual([send(target, "first") for target in targets], [(201, "")] * 2)
        self.assertEqual(self.post(f"/v1/release?tag=jobs/$items&upto={self.tail()}"), 200)
        self.trim_all()
        tail, since = self.tail(), self.since()
        for target in targets:
            self.assertEqual(send(target, "first"), (307, f"?{target.split('?')[1]}&since={since}"))
        self.assertEqual(self.tail(), tail)
        for target in targets:
            self.assertEqual([send(f"{target}&since={since}", "next")[0] for _ in range(2)], [201, 200])
        # Neither of these can be a second record.
        self.assertEqual(self.other.append(b"", tag="t")[0], 201)
        self.assertEqual(send(f"/v1/records?tag=t&if_last={self.tail()}", "third")[0], 201)

    def test_a_request_with_a_date_works_however_late_it_comes(self) -> None:
        date = self.other.append(b"old", tag="t", hold="true")[1]["seq"]
        with self.paused_engine():
            callers = [self.send_late(f"/v1/{verb}?tag=t&upto={date}") for verb in ("erase", "release")]
            self.other.append(b"new", "new", tag="t", hold="true")
        self.assertEqual([caller.answer() for caller in callers], ["done", "done"])
        self.assertEqual(self.other.get("/v1/records", tag="t")[1]["trimmed_before"], date + 1)
        self.assertEqual(self.other.get("/v1/records", tag="t", after=date)[1]["records"][0]["id"], "new")
        self.assertRegex(self.cluster.run("held", "t"), r"^t\t")

    def test_a_request_reaches_what_its_engine_has_just_acknowledged(self) -> None:
        for number in range(50):
            seq = self.other.append(b"", tag=str(number), hold="true")[1]["seq"]
            verb = (f"erase?tag={number}", f"release?tag={number}", f"trim?before={seq + 1}")[number % 3]
            self.assertEqual(self.post(f"/v1/{verb}" + ("" if "trim" in verb else f"&upto={seq}")), 200)

    def test_a_release_reaches_the_hold_that_its_engine_has_just_acknowledged(self) -> None:
        for number in range(20):
            seq = self.other.append(b"", tag=str(number), hold="true")[1]["seq"]
            self.assertEqual(self.post(f"/v1/release?tag={number}&before={seq + 1}&upto={seq}"), 200)
            seq = self.other.append(b"", tag=str(number), hold="true")[1]["seq"]
            self.assertEqual(self.post(f"/v1/records?tag={number}&release=true&upto={seq}"), 201)

    def test_an_idle_socket_does_not_make_a_request_old(self) -> None:
        idle = HttpCaller(self.engine)
        self.addCleanup(idle.close)
        time.sleep(0.1)
        self.other.append(b"", tag="t")
        self.assertEqual(Api(self.engine["http"]).get("/v1/tail")[0], 200)
        time.sleep(0.1)  # Many ticks of the kernel's clock.
        idle.post("/v1/trim?before=2")
        self.assertEqual(idle.answer(), "done")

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
            caller.send(f"id{index}", follows=True)
            self.assertEqual(caller.answer(), "appended")
