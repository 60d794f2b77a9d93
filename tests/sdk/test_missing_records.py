"""A conflict brings the records that its caller lacks, if its token may read them."""

import base64
import json
import pickle
import subprocess
import unittest
import urllib.error
import urllib.request

import metalog
from local_cluster import ROOT
from secure_cluster import SecureCluster

NODE_PROGRAM = """
const { Client } = await import(process.argv[1]);
const client = new Client({ endpoints: [process.argv[2]], token: process.argv[3], timeoutMs: 100000 });
const error = await client.append("a/cart", "", { ifLast: BigInt(process.argv[4]) }).catch((it) => it);
console.log(JSON.stringify([error.code, error.missing.map((it) => [Number(it.seq), it.data.toString()])]));
"""


class MissingRecords(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = SecureCluster()
        cls.addClassCleanup(cls.cluster.close)
        cls.engine = cls.cluster.nodes("engine")[0]
        cls.reader = cls.cluster.token("--read", "a/", "--append", "a/")
        cls.writer = cls.cluster.token("--append", "a/")
        with cls.client(cls.reader) as client:
            cls.known = client.append("a/cart", "tea").seq
            own = client.append("a/cart", "jam").seq
            linked = client.append("a/gift", "figs", also=["a/cart"]).seq
        cls.missing = [[own, "jam"], [linked, "figs"]]

    @classmethod
    def client(cls, token):
        return metalog.Client([cls.engine["address"]], token=token, timeout=100)

    def in_python(self, token):
        with self.client(token) as client, self.assertRaises(metalog.Conflict) as raised:
            client.append("a/cart", "", if_last=self.known)
        error = pickle.loads(pickle.dumps(raised.exception))
        self.assertTrue(error.message.endswith(f"not {self.known}"))
        return [[record.seq, record.data.decode()] for record in error.missing]

    def in_typescript(self, token):
        words = [ROOT / "clients/typescript/dist/index.js", self.engine["address"], token, str(self.known)]
        output = subprocess.check_output(["node", "--input-type=module", "-e", NODE_PROGRAM, *words])
        code, missing = json.loads(output)
        self.assertEqual(code, "conflict")
        return missing

    def over_http(self, token):
        url = f"{self.engine['http']}/v1/records?tag=a/cart&if_last={self.known}&timeout=100"
        with self.assertRaises(urllib.error.HTTPError) as raised:
            urllib.request.urlopen(urllib.request.Request(url, b"", {"Authorization": f"Bearer {token}"}))
        answer = json.load(raised.exception)
        self.assertEqual(answer["error"], "conflict")
        return [[it["seq"], base64.b64decode(it["data"]).decode()] for it in answer.get("missing", [])]

    def test_only_a_token_that_may_read_gets_them(self):
        for conflict in (self.in_python, self.in_typescript, self.over_http):
            with self.subTest(conflict.__name__):
                self.assertEqual(conflict(self.reader), self.missing)
                self.assertEqual(conflict(self.writer), [])
