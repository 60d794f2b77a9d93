"""Callers that are slow, gone, many or out of time hold little of an engine, and keep nobody out."""

import http.client
import itertools
import json
import resource
import select
import socket
import struct
import unittest
from contextlib import suppress
from urllib.parse import urlsplit

from api import Api
from secure_cluster import SecureCluster, metalog
from watching import PATIENCE_S, eventually, fetch, metrics

MIB = 1 << 20
# The engine then serves 625 connections, and a token may have 538 calls.
FILES = 1000


class Crowds(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = SecureCluster("--engines", "1", "--shards", "4", "--set", "engine.memory=32MiB")
        cls.addClassCleanup(cls.cluster.close)
        cls.cluster.run("down")
        cls.cluster.run("up", prepare=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES)))
        cls.url = cls.cluster.nodes("engine")[0]["http"]
        cls.ours = cls.cluster.token("--all")
        cls.theirs = cls.cluster.token("--read", "*", "--append", "theirs/")

    def send(self, method, target, token=None, headers="", body=b""):
        address = urlsplit(self.url)
        connection = socket.socket()
        self.addCleanup(connection.close)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        connection.settimeout(PATIENCE_S)
        connection.connect((address.hostname, address.port))
        headers += f"Authorization: Bearer {token}\r\n" if token else ""
        with suppress(ConnectionError):  # It may be refused before it has finished.
            connection.sendall(f"{method} {target} HTTP/1.1\r\n{headers}\r\n".encode() + body)
        return connection

    def answer(self, connection):
        with http.client.HTTPResponse(connection) as response:
            response.begin()
            return response.status, json.loads(response.read())

    def append(self, tag, data=b"x"):
        headers = {"Authorization": "Bearer " + self.ours}
        return Api(self.url).call("POST", "/v1/records", data, headers, {"tag": tag})[0]

    def await_reads(self, condition):
        eventually(
            "the reads are as expected", lambda: condition(metrics([self.url])["engine_reads_in_flight"])
        )

    def assert_others_are_served(self):
        def is_healthy():
            """After a stall of any node, the engine may lack a leader for a moment."""
            status, body = fetch(self.url + "/healthz")
            if status != 200:
                self.assertRegex(f"{status} {body}", "^503 .*(sequencer|can't lead)")
            return status == 200

        eventually("it is healthy", is_healthy)
        self.assertEqual(self.append("ours", bytes(MIB)), 201)

    def assert_callers_hold(self, most_bytes):
        self.assertLessEqual(metrics([self.url])["http_buffered_bytes"], most_bytes)

    def test_a_caller_without_a_token_is_refused_before_its_body(self):
        connection = self.send("POST", "/v1/records?tag=t", headers=f"Content-Length: {MIB}\r\n")
        self.assertEqual(self.answer(connection)[0], 401)

    def test_slow_bodies_take_only_their_tokens_share(self):
        length = f"Content-Length: {MIB}\r\n"
        for _ in range(100):
            self.send("POST", "/v1/records?tag=theirs/1", self.theirs, length, bytes(MIB - 1))
        self.assert_callers_hold(32 * MIB)
        self.assert_others_are_served()

    def test_pages_are_held_only_until_they_are_taken_and_only_so_many(self):
        for _ in range(4):
            self.assertEqual(self.append("large", bytes(MIB)), 201)
        for _ in range(10):
            status, page = self.answer(self.send("GET", "/v1/records?tag=large", self.theirs))
            self.assertEqual((status, len(page["records"])), (200, 4))
        eventually("the pages are freed", lambda: metrics([self.url])["http_buffered_bytes"] < MIB)
        unread = [self.send("GET", "/v1/records?tag=large", self.theirs) for _ in range(20)]
        for connection in unread:
            with suppress(ConnectionError):
                connection.recv(1)
        self.assert_callers_hold(32 * MIB)
        self.assert_others_are_served()

    def test_the_reads_of_callers_that_die_are_given_up(self):
        for _ in range(4):
            crowd = [self.send("GET", "/v1/records?tag=never&wait=3600", self.theirs) for _ in range(300)]
            self.await_reads(lambda count: count == 300)
            for connection in crowd:
                connection.close()
            self.await_reads(lambda count: count == 0)
        self.assert_others_are_served()

    def test_and_so_are_they_beside_callers_that_stay(self):
        crowd = [self.send("GET", "/v1/records?tag=rare&wait=3600", self.theirs) for _ in range(320)]
        self.await_reads(lambda count: count == 320)
        staying = crowd[::16]
        for connection in set(crowd) - set(staying):
            connection.close()
        self.await_reads(lambda count: len(staying) <= count <= 1.5 * len(staying))
        self.assertEqual(self.append("rare"), 201)
        for connection in staying:
            self.assertEqual(len(self.answer(connection)[1]["records"]), 1)
        self.await_reads(lambda count: count == 0)

    def test_one_tokens_blocking_reads_leave_room(self):
        crowd = [self.send("GET", "/v1/records?tag=never&wait=3600", self.theirs) for _ in range(700)]
        status, error = self.answer(crowd[-1])
        self.assertEqual((status, error["error"], error["retry"]), (429, "overloaded", True))
        self.assert_others_are_served()
        self.doCleanups()
        self.await_reads(lambda count: count == 0)

    def test_one_tokens_reads_with_a_mark_leave_room(self):
        address = self.cluster.nodes("engine")[0]["address"]
        with http.client.HTTPResponse(self.send("GET", "/v1/tail", self.theirs)) as response:
            response.begin()
            target = f"/v1/records?tag=marked&wait=3600&mark={response.headers['Metalog-Mark']}"
        callers = [self.send("GET", target, self.theirs) for _ in range(400)]
        self.await_reads(lambda count: count + len(select.select(callers, [], [], 0)[0]) >= len(callers))
        metalog("tail", "--endpoint", address, "--token", self.ours)
        self.assert_others_are_served()

    def test_many_tokens_blocking_reads_give_way_to_another_tokens_call(self):
        read = "/v1/records?tag=never&wait=3600"
        crowd = [self.send("GET", read, self.theirs) for _ in range(560)]
        self.assertEqual(self.answer(crowd[-1])[0], 429)
        for number in range(40):
            token = self.cluster.token("--read", "*", "--append", f"{number}/")
            for _ in range(3):
                self.send("GET", read, token)
        # With those tokens' sessions, the engine's files have run out too.
        for number in range(10):
            headers = {"Authorization": "Bearer " + self.cluster.token("--append", f"new{number}/")}
            self.assertEqual(
                Api(self.url).call("POST", "/v1/records", b"", headers, {"tag": f"new{number}/"})[0], 201
            )
        self.assert_others_are_served()
        status, error = self.answer(crowd[0])
        self.assertEqual((status, error["error"], error["retry"]), (429, "overloaded", True))
        self.doCleanups()
        self.await_reads(lambda count: count == 0)

    def test_idle_connections_make_room_for_newcomers_and_end_no_call(self):
        waiting = self.send("GET", "/v1/records?tag=awaited&wait=3600", self.ours)
        self.await_reads(lambda count: count == 1)
        for _ in range(700):
            self.send("GET", "/healthz", headers="Unfinished: ")
        self.assert_others_are_served()
        self.assertEqual(self.append("awaited"), 201)
        self.assertEqual(len(self.answer(waiting)[1]["records"]), 1)

    def test_silent_connections_to_the_binary_port_leave_files_for_calls(self):
        [engine] = self.cluster.nodes("engine")
        address = urlsplit("//" + engine["address"])
        for _ in range(FILES * 3 // 4):
            self.enterContext(socket.create_connection((address.hostname, address.port)))
        # This one is taken in after them.
        metalog("tail", "--endpoint", engine["address"], "--token", self.ours)
        waiting = [self.send("GET", "/v1/records?tag=beside&wait=3600", self.ours) for _ in range(100)]
        self.assertEqual(self.append("beside"), 201)
        self.assertEqual({self.answer(each)[0] for each in waiting}, {200})

    def test_many_tokens_idle_connections_give_way_to_a_token_that_has_none(self):
        address = self.cluster.nodes("engine")[0]["address"]
        host, port = address.split(":")

        def connect(token):
            """Gives the engine's answer."""
            connection = socket.create_connection((host, int(port)), PATIENCE_S)
            hello = b"\x01MLOG" + struct.pack("<HI", 1, len(token)) + token.encode()
            connection.sendall(struct.pack("<I", len(hello)) + hello)
            answer = connection.recv(1000)
            connection.close() if b"engine" in answer else self.addCleanup(connection.close)
            return answer

        answer = b""
        for number in itertools.count():
            if b"as many clients" in answer:
                break
            token = self.cluster.token("--read", f"{number}/")
            while b"engine" not in (answer := connect(token)):
                pass
        for token in [self.cluster.token("--read", f"late{number}/") for number in range(10)]:
            eventually("it is let in", lambda token=token: b"engine" not in connect(token))

    def test_a_blocking_read_ends_with_its_token(self):
        for query in ("tag=late", f"after={self.answer(self.send('GET', '/v1/tail', self.ours))[1]['seq']}"):
            brief = self.cluster.token("--read", "*", "--expires", "1s")
            status, error = self.answer(self.send("GET", f"/v1/records?{query}&wait=3600", brief))
            self.assertEqual((status, error["message"]), (401, "the token has expired"))

    def test_a_token_has_only_its_rights(self):
        narrow = self.cluster.token("--read", "theirs/", "--append", "theirs/")
        for method, target in (
            ("GET", "/v1/records?tag=ours"),
            ("GET", "/v1/records?wait=1"),
            ("GET", "/v1/records/latest"),
            ("POST", "/v1/records?tag=theirs/1&also=ours"),
            ("POST", "/v1/trim?before=1"),
        ):
            self.assertEqual(self.answer(self.send(method, target, narrow))[0], 403, target)
        self.assertEqual(self.answer(self.send("GET", "/v1/tail", narrow))[0], 200)
