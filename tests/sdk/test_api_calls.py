"""The clients reach the HTTP API over their own connections."""

import json
import re
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor

import metalog
from local_cluster import ROOT
from metalog import request
from secure_cluster import SecureCluster

NODE_PROGRAM = """
const { Client } = await import(process.argv[1]);
const client = new Client({ endpoints: [process.argv[2]], token: process.argv[3] });
const parameters = { tag: "a/n+ &é", also: ["a/x", "a/y"], if_last: undefined };
const reading = { parameters: { tag: parameters.tag }, waitMs: 100000 };
const waiting = client.api("GET", "/v1/records", reading);
await client.api("POST", "/v1/records?also=a/w", { parameters, body: "hi", id: "one" });
await client.api("POST", "/v1/records?tag=a/typescript", { body: "hi" });
const refused = await client.api("GET", "/v1/records", { parameters: { tag: "b" } }).catch((it) => it.code);
console.log(JSON.stringify([(await waiting).records[0], refused]));
"""


class ApiCalls(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cluster = SecureCluster()
        cls.addClassCleanup(cluster.close)
        cls.engine = cluster.nodes("engine")[0]["address"]
        cluster.run("down")
        config = cluster.dir / "cluster.toml"
        text, ports = re.subn(r"(?m)^http = .*$", "", config.read_text())
        assert ports
        config.write_text(text)
        cluster.run("up")
        cls.token = cluster.token("--read", "a/", "--append", "a/")
        cls.client = cls.enterClassContext(metalog.Client([cls.engine], token=cls.token, timeout=100))

    def test_a_call_has_the_effect_of_the_http_request(self):
        tag, key = "a/p+ &é", '"quoted\\"'
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(self.client.call, request.api("GET", "/v1/records", {"tag": tag}, wait=100))
            append = request.api("POST", "/v1/records", {"tag": tag, "hold": True}, b"\xff", id=key)
            seq = self.client.call(append)["seq"]
        self.assertEqual(self.client.call(append), {"seq": seq, "duplicate": True})
        self.assertEqual([it["seq"] for it in waiting.result()["records"]], [seq])
        record = self.client.latest(tag)
        self.assertEqual((record.id, record.data), (key, b"\xff"))

    def test_a_query_in_the_path_is_kept_as_it_is(self):
        for parameters, also in (None, ()), ({"also": ("a/x", "a/y")}, ("a/x", "a/y")):
            seq = self.client.call(request.api("POST", "/v1/records?tag=a/python", parameters))["seq"]
            record = self.client.latest("a/python")
            self.assertEqual((record.seq, record.also), (seq, also))

    def test_failures_are_the_clients_usual_errors(self):
        seq = self.client.append("a/full", "").seq
        for path, parameters, code, number in (
            ("/v1/records", {"tag": "a/full", "if_last": 0}, "conflict", seq),
            ("/v1/records", {"tag": "b/foreign"}, "forbidden", 0),
            ("/v1/records", {"tag": "a/full", "iflast": 0}, "invalid", 0),
            ("/v1/records", {"tag": "a" * 40_000}, "too_large", 0),
            ("/metrics", {}, "invalid", 0),
        ):
            with self.assertRaises(metalog.MetalogError) as raised:
                self.client.call(request.api("POST", path, parameters))
            error = raised.exception
            self.assertEqual((error.code, error.seq, error.outcome), (code, number, "not_applied"))

    def test_typescript(self):
        sdk = ROOT / "clients/typescript/dist/index.js"
        command = ["node", "--input-type=module", "--eval", NODE_PROGRAM, sdk, self.engine, self.token]
        record, refused = json.loads(subprocess.check_output(command))
        self.assertEqual(
            (record["tag"], record["also"], record["id"]), ("a/n+ &é", ["a/w", "a/x", "a/y"], "one")
        )
        self.assertIsNotNone(self.client.latest("a/typescript"))
        self.assertEqual(refused, "forbidden")
