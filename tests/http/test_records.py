import base64
import json
import re
import socket
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from email.utils import parsedate_to_datetime
from typing import Any

from api import Api
from local_cluster import LocalCluster
from watching import eventually


class Records(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cluster = LocalCluster("--engines", "2")
        cls.addClassCleanup(cluster.close)
        cls.api, cls.other = (Api(node["http"]) for node in cluster.nodes("engine"))

    def seqs(self, **query):
        status, page = self.other.get("/v1/records", **query)
        self.assertEqual(status, 200, page)
        return [record["seq"] for record in page["records"]]

    def assert_refused(self, reply, status, error, **fields):
        self.assertEqual((reply[0], reply[1]["error"]), (status, error), reply)
        self.assertEqual({name: reply[1][name] for name in fields}, fields)

    def test_scanning_a_prefix_in_shares(self):
        seqs = [self.api.append(b"", tag=f"scanned/{number}")[1]["seq"] for number in range(8)]
        self.api.append(b"", tag="scanned")
        query = {"prefix": "scanned/", "after": seqs[0] - 1, "batches": "true"}
        self.assertEqual(self.seqs(**query), seqs)
        self.assertCountEqual(self.seqs(**query, share="0/2") + self.seqs(**query, share="1/2"), seqs)
        for wrong in ({"share": "2/2"}, {"share": "half"}, {"tag": "scanned", "prefix": "s"}):
            self.assert_refused(self.api.get("/v1/records", **wrong), 400, "invalid")

    def held(self, prefix: str, **share: str) -> list[str]:
        tags: list[str] = []
        query: dict[str, str | None] = {}
        while query.get("cursor", "") is not None:
            page = self.other.get("/v1/held", prefix=prefix, **query, **share)[1]
            tags, query = tags + [it["tag"] for it in page["tags"]], {"cursor": page["cursor"]}
        return sorted(tags)

    def post(self, path: str, body: bytes | None = None, **query: object) -> tuple[int, Any]:
        return self.api.call("POST", path, body, None, {"upto": self.api.get("/v1/tail")[1]["seq"], **query})

    def test_parameters_in_a_body_are_refused_and_release_nothing(self):
        self.api.append(b"", tag="snapshotted", hold="true")
        for body in (b"before=1", b'{"before": 1}'):
            answer = self.post("/v1/release", body, tag="snapshotted")
            self.assert_refused(answer, 400, "invalid")
            self.assert_refused(self.api.call("POST", "/v1/trim", body, None, {"before": 1}), 400, "invalid")
            self.assert_refused(self.api.call("GET", "/v1/records", body, None, {}), 400, "invalid")
        self.assertEqual(self.held("snapshotted"), ["snapshotted"])
        self.assertEqual(self.post("/v1/release", b"{}", tag="snapshotted"), (200, {}))
        self.assertEqual(self.held("snapshotted"), [])

    def test_a_late_release_gives_up_nothing_past_its_upto(self):
        seq = self.api.append(b"old", tag="late", hold="true")[1]["seq"]
        later = [self.api.append(b"new", tag="late")[1]["seq"] for _ in range(3)]
        query = {"tag": "late", "upto": seq, "before": later[-1]}
        self.assert_refused(self.api.call("POST", "/v1/release", None, None, query), 409, "conflict")
        self.assertEqual(len(self.api.get("/v1/records", tag="late")[1]["records"]), 4)
        query = {"tag": "late", "upto": later[-1], "before": later[-1] + 10**6}
        self.assertEqual(self.api.call("POST", "/v1/release", None, None, query)[1]["error"], "beyond_tail")

    def test_erasing_until_it_is_purged(self):
        self.api.append(b"address", tag="person")
        status, first = self.post("/v1/erase", tag="person")
        self.assertEqual(status, 200)
        self.assert_refused(self.other.get("/v1/records", tag="person"), 410, "trimmed")
        later = self.api.append(b"new", tag="person")[1]["seq"]
        repeat = {"tag": "person", "upto": first["upto"]}
        done = (200, {"upto": first["upto"], "purged": True, "waiting_for": None})
        eventually("the purge", lambda: self.other.call("POST", "/v1/erase", None, None, repeat) == done)
        self.assertEqual(self.api.get("/v1/records/latest", tag="person")[1]["record"]["seq"], later)
        self.assert_refused(self.api.call("POST", "/v1/erase", None, None, {}), 400, "invalid")

    def test_holding_listing_and_releasing(self):
        self.api.append(b"", tag="kept/a", hold="true")
        self.api.append(b"", tag="kept/b", hold_if_new="true")
        self.assertEqual(self.held("kept/"), ["kept/a", "kept/b"])
        self.post("/v1/records", b"", tag="kept/a", release="true")
        self.assertEqual(self.post("/v1/release", tag="kept/b"), (200, {}))
        self.assertEqual(self.held("kept/"), [])
        self.assert_refused(self.api.append(b"", tag="kept/a", hold="true", release="true"), 400, "invalid")
        self.assert_refused(self.api.get("/v1/held", cursor="zz"), 400, "invalid")

    def test_the_shares_of_held_tags_have_each_once(self):
        tags = sorted(f"parted/{number}" for number in range(40))
        for tag in tags:
            self.api.append(b"", tag=tag, hold="true")
        for count in 3, 50:
            shares = [self.held("parted/", share=f"{index}/{count}") for index in range(count)]
            self.assertEqual(sorted(tag for share in shares for tag in share), tags)
        self.assert_refused(self.api.get("/v1/held", share="3/3"), 400, "invalid")

    def test_a_retry_through_another_engine_is_a_duplicate(self):
        status, first = self.api.append(b"x", "charge", tag="once")
        self.assertEqual((status, first["duplicate"]), (201, False))
        self.assertEqual(self.other.append(b"x", "charge", tag="once"), (200, {**first, "duplicate": True}))
        self.assert_refused(self.other.append(b"y", "charge", tag="once"), 422, "id_reused", seq=first["seq"])
        self.assertEqual(self.seqs(tag="once"), [first["seq"]])

    def test_a_quoted_key_is_the_id_within_its_quotes(self):
        for key, id in [('"charge"', "charge"), (r'"a\"b\\"', 'a"b\\'), ('"' + "x" * 128 + '"', "x" * 128)]:
            _, first = self.api.append(b"x", key, tag="quoted")
            self.assertEqual(self.api.append(b"x", id, tag="quoted"), (200, {**first, "duplicate": True}))
            self.assertEqual(self.seqs(tag="quoted", id=id), [first["seq"]])
        for key in ['"', '"open', '"a"b"', r'"\n"']:
            _, first = self.api.append(b"x", key, tag="quoted")
            self.assertEqual(self.seqs(tag="quoted", id=key), [first["seq"]])
        self.assert_refused(self.api.append(b"x", '""', tag="quoted"), 400, "invalid")

    def test_an_id_with_quotes_in_it_is_another_id(self):
        _, first = self.api.append(b"x", r'"\"charge\""', tag="etag")
        status, second = self.other.append(b"x", '"charge"', tag="etag")
        self.assertEqual(status, 201)
        found = [self.seqs(tag="etag", id=id) for id in ('"charge"', "charge")]
        self.assertEqual(found, [[first["seq"]], [second["seq"]]])

    def test_one_of_many_conditional_appends_wins(self):
        with ThreadPoolExecutor(16) as pool:
            replies = list(pool.map(lambda _: self.api.append(b"", tag="race", if_last=0), range(16)))
        (winner,) = self.seqs(tag="race")
        self.assertEqual(sorted(status for status, _ in replies), [201] + [409] * 15)
        self.assertEqual({answer.get("last", winner) for _, answer in replies}, {winner})

    def test_text_and_data_come_back_unchanged(self):
        tag, also, data = 'a "b"\\ +&=%\n\u00e9\U0001f4e6', ["x/1", "y 2"], bytes(range(256))
        _, appended = self.api.append(data, 'k"\u00e9', tag=tag, also=also)
        for name in (tag, *also):
            record = self.other.get("/v1/records/latest", tag=name)[1]["record"]
            self.assertEqual((record["tag"], record["also"], record["id"]), (tag, also, 'k"\u00e9'))
            self.assertEqual((record["seq"], base64.b64decode(record["data"])), (appended["seq"], data))

    def test_pages_stay_in_one_snapshot(self):
        seqs = [self.api.append(b"", f"id{i}", tag="paged")[1]["seq"] for i in range(5)]
        _, page = self.api.get("/v1/records", tag="paged", limit=3)
        later = self.api.append(b"", tag="paged")[1]["seq"]
        self.assertTrue(page["more"])
        self.assertEqual(self.seqs(tag="paged", after=page["next"], upto=page["upto"]), seqs[3:])
        self.assertEqual(self.seqs(tag="paged", backward="true", limit=2), [later, seqs[4]])
        self.assertEqual(self.seqs(tag="paged", id="id1"), [seqs[1]])
        self.assertEqual(self.seqs(after=seqs[0], upto=later), list(range(seqs[0] + 1, later + 1)))
        self.assertEqual(self.other.get("/v1/tail"), (200, {"seq": later}))
        self.assert_refused(self.api.get("/v1/records", after=later + 1), 400, "beyond_tail", tail=later)

    def test_a_waiting_read_gets_the_next_record(self):
        self.assertIsNone(self.api.get("/v1/records/latest", tag="awaited")[1]["record"])
        self.assertEqual(self.seqs(tag="awaited", wait=0.05), [])
        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(self.seqs, tag="awaited", wait=50)
            appended = self.api.append(b"", tag="awaited")[1]
            self.assertEqual(waiting.result(), [appended["seq"]])

    def test_a_mistake_appends_nothing(self):
        for query in ({"iflast": 0}, {"if_last": ""}, {"if_last": -1}, {"if_last": [0, 1]}, {"also": ""}):
            self.assert_refused(
                self.api.append(b"", tag="typo", **query), 400, "invalid", outcome="not_applied"
            )
        self.assert_refused(self.api.append(b"", "", tag="typo"), 400, "invalid")
        self.assert_refused(self.api.append(b"", tag=b"\xff"), 400, "invalid")
        self.assert_refused(self.api.append(b""), 400, "invalid")
        self.assert_refused(self.api.get("/v1/records", tag=""), 400, "invalid")
        self.assertEqual(self.seqs(tag="typo"), [])

    def test_limits_are_named(self):
        self.assertEqual(self.api.append(bytes(1028 << 10), "k" * 128, tag="t" * 255)[0], 201)
        for reply, limit in (
            (self.api.append(bytes((1028 << 10) + 1), tag="big"), "1052672"),
            (self.api.append(b"", tag="t" * 256), "255"),
            (self.api.append(b"", "k" * 129, tag="big"), "128"),
            (self.api.append(b"", tag="big", also=list(range(32))), "31"),
        ):
            self.assert_refused(reply, 413, "too_large")
            self.assertIn(limit, reply[1]["message"])

    def test_every_name_under_localhost_is_loopback(self):
        for host in "localhost.", "app.LocalHost:80", "a.b.localhost.":
            self.assertEqual(self.api.raw("GET", "/trace", None, {"Host": host})[0], 200, host)

    def test_a_web_page_can_not_append_or_read(self):
        for headers in (
            {"Origin": "http://a.example"},
            {"Sec-Fetch-Site": "cross-site"},
            {"Host": "a.example"},
            {"Host": "notlocalhost"},
            {"Host": "localhost.a.example"},
        ):
            for method in ("POST", "GET"):
                self.assert_refused(
                    self.api.call(method, "/v1/records", None, headers, {"tag": "web"}), 403, "forbidden"
                )
        self.assertEqual(self.seqs(tag="web"), [])

    def test_other_paths_and_methods_are_refused(self):
        self.assertEqual(self.api.raw("GET", "/v2/records")[0], 404)
        self.assertEqual(self.api.raw("DELETE", "/v1/records")[0], 405)
        self.assertEqual(self.api.raw("GET", "/v1/records?tag=%zz")[0], 400)

    def exchange(self, request):
        host, port = self.api.address.split(":")
        with socket.create_connection((host, int(port)), timeout=60) as connection:
            connection.sendall(request)
            return connection.makefile("rb").read()

    def test_malformed_http_gets_an_error(self):
        self.assertIn(b" 400 ", self.exchange(b"\x00\x01 nonsense\r\n\r\n"))
        self.assertIn(
            b" 413 ", self.exchange(b"POST /v1/records?tag=t HTTP/1.1\r\nContent-Length: 9999999999\r\n\r\n")
        )
        eventually("it is healthy", lambda: self.api.get("/healthz") == (200, {"status": "ok"}))

    def test_head_has_the_headers_of_get_and_every_answer_a_date(self):
        self.api.append(b"x", tag="headed")
        for target in (b"/v1/records?tag=headed", b"/v1/tail", b"/healthz", b"/missing"):
            get, head = (
                self.exchange(method + target + b" HTTP/1.1\r\nConnection: close\r\n\r\n")
                for method in (b"GET ", b"HEAD ")
            )
            date = re.compile(rb"\r\nDate: (\w{3}, \d\d \w{3} \d{4} \d\d:\d\d:\d\d GMT)")
            self.assertEqual(date.sub(b"", head), date.sub(b"", get).partition(b"{")[0])
            sent_at = parsedate_to_datetime(date.findall(head)[0].decode())
            self.assertAlmostEqual(sent_at.timestamp(), time.time(), delta=600)
        self.assertEqual(self.api.raw("HEAD", "/v1/trim?before=1")[0], 405)

    def test_a_precondition_header_is_refused_and_appends_nothing(self):
        for name in (
            "If-Match",
            "if-none-match",
            "If-Unmodified-Since",
            "If-Modified-Since",
            "If-Range",
            "If",
        ):
            for method, path, query in (
                ("POST", "/v1/records", {"tag": "guarded"}),
                ("POST", "/v1/trim", {"before": 1}),
                ("GET", "/v1/tail", {}),
            ):
                status, error = self.api.call(method, path, None, {name: "*"}, query)
                self.assertEqual((status, error["outcome"]), (400, "not_applied"))
                self.assertIn(name, error["message"])
        self.assertEqual(self.seqs(tag="guarded"), [])

    def test_headers_past_the_limit_are_refused_however_they_arrive(self):
        self.assertIn(b" 413 ", self.exchange(b"GET /v1/tail HTTP/1.1\r\n" + b"a: b\r\n" * 7000 + b"\r\n"))

    def test_a_chunk_header_that_never_ends_is_refused(self):
        start = b"POST /v1/records?tag=t HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;"
        self.assertIn(b" 400 ", self.exchange(start + b"x" * 200_000))

    def test_an_unknown_transfer_coding_appends_nothing(self):
        start = b"POST /v1/records?tag=coded HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: "
        for coding in (b"gzip", b"gzip, chunked"):
            self.assertIn(b" 400 ", self.exchange(start + coding + b"\r\n\r\n1\r\nx\r\n0\r\n\r\n"))
        self.assertEqual(self.api.get("/v1/records", tag="coded")[1]["records"], [])

    def test_a_whole_url_is_a_target_and_names_the_host(self):
        headers = b"/v1/tail HTTP/1.1\r\nConnection: close\r\nHost: localhost\r\n\r\n"
        self.assertIn(b" 200 ", self.exchange(b"GET http://localhost:1" + headers))
        self.assertIn(b" 403 ", self.exchange(b"GET http://other.invalid" + headers))

    def test_a_trailer_is_no_header(self):
        request = (
            b"POST /v1/records?tag=trailed HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n"
        )
        self.assertIn(b" 201 ", self.exchange(request + b"\r\n1\r\nx\r\n0\r\nIdempotency-Key: late\r\n\r\n"))
        self.assertNotEqual(self.api.get("/v1/records", tag="trailed")[1]["records"][0]["id"], "late")

    def test_an_old_client_is_not_told_to_continue(self):
        request = b"POST /v1/records?tag=t HTTP/1.0\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\nx"
        self.assertNotIn(b"100 Continue", self.exchange(request))

    def test_chunked_bodies_and_pipelining(self):
        answers = self.exchange(
            b"POST /v1/records?tag=chunked HTTP/1.1\r\nTransfer-Encoding: chunked\r\n"
            b"Expect: 100-continue\r\n\r\n"
            b"2\r\nab\r\n1\r\nc\r\n0\r\n\r\n"
            b"GET /v1/records/latest?tag=chunked HTTP/1.1\r\nConnection: close\r\n\r\n"
        )
        self.assertTrue(answers.startswith(b"HTTP/1.1 100 Continue"))
        self.assertEqual(json.loads(answers.rsplit(b"\r\n", 1)[1])["record"]["data"], "YWJj")


class Trimming(unittest.TestCase):
    def test_a_trimmed_tag_is_gone_until_it_is_forgotten(self):
        cluster = LocalCluster("--set", "retention.ids=0")
        self.addCleanup(cluster.close)
        api = Api(cluster.nodes("engine")[0]["http"])
        api.append(b"", tag="old")
        api.append(b"", tag="kept")
        self.assertEqual(api.call("POST", "/v1/trim", None, None, {"before": 2}), (200, {}))
        status, error = api.get("/v1/records", tag="old")
        self.assertEqual((status, error["trimmed_before"]), (410, 2))
        self.assertEqual(api.append(b"", tag="old", if_last=0)[1]["last"], 1)
        self.assertEqual(len(api.get("/v1/records", tag="kept")[1]["records"]), 1)
        api.call("POST", "/v1/trim", None, None, {"before": 2, "forget": "true"})
        self.assertEqual(api.append(b"", tag="old", if_last=0), (201, {"seq": 3, "duplicate": False}))
