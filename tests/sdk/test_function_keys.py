"""Which keys each SDK's handler takes for the cluster's."""

import hmac
import http.client
import json
import os
import socket
import subprocess
import sys
import unittest

import metalog
import metalog.workflow
from secure_cluster import SecureCluster
from secure_cluster import metalog as command
from test_conformance import HERE
from watching import PATIENCE_S, eventually, metrics

KINDS = ["wsgi", "node"]


class FunctionKeys(unittest.TestCase):
    def begin(self):
        self.listeners = {it: self.enterContext(socket.create_server(("127.0.0.1", 0))) for it in KINDS}
        # This prefix is longer than any that the handlers know.
        functions = [
            f"--function={kind}/ship/own/=http://127.0.0.1:{it.getsockname()[1]}/"
            for kind, it in self.listeners.items()
        ]
        self.cluster = SecureCluster("--engines", "1", "--shards", "1", *functions)
        self.addCleanup(self.cluster.close)
        [self.engine] = self.cluster.nodes("engine")

    def serve(self, rights=("--all",)):
        variables = {"METALOG_ENDPOINT": self.engine["address"], "METALOG_TOKEN": self.cluster.token(*rights)}
        for kind, listener in self.listeners.items():
            program = [sys.executable, "functions.py"] if kind == "wsgi" else ["node", "functions.js"]
            process = subprocess.Popen(
                [*program, kind], stdin=listener, cwd=HERE / "drivers", env=os.environ | variables
            )
            self.addCleanup(process.wait)
            self.addCleanup(process.kill)

    def key_for(self, prefix):
        token = self.cluster.token("--read", prefix, "--append", prefix)
        with metalog.Client(self.engine["address"], token=token, timeout=60) as client:
            return client.call(metalog.request.function_keys(prefix))[0]

    def status_of(self, kind, key, prefix, **fields):
        """It is 410 if the call is believed, since the workflow has no history."""
        return self.answer_to(kind, key, prefix, **fields).status

    def answer_to(self, kind, key, prefix, **fields):
        call = {"id": f"{kind}/ship/acme/1", "prefix": prefix, "time": 0, "timeout_ms": 60_000} | fields
        body = json.dumps(call).encode()
        server = http.client.HTTPConnection(*self.listeners[kind].getsockname(), timeout=PATIENCE_S)
        self.addCleanup(server.close)
        server.request(
            "POST", "/", body, {"Metalog-Signature": "v1=" + hmac.digest(key, body, "sha256").hex()}
        )
        return server.getresponse()

    def change_secret(self, step):
        advice = command("secret", self.cluster.secret, step)
        eventually(step, lambda: f" {metrics([self.engine['http']])['secrets_fingerprint']:.0f}," in advice)

    def test_an_unsigned_call_learns_nothing_of_the_code(self):
        self.begin()
        self.serve([it for kind in KINDS for right in ("--read", "--append") for it in (right, f"{kind}/")])
        for kind in KINDS:
            self.assertEqual(self.status_of(kind, b"", f"{kind}/", loans=[None]), 401)
            answer = self.answer_to(kind, b"", "")  # The function's token may not have this prefix's keys.
            self.assertEqual(answer.status, 500)
            self.assertRegex(answer.read().decode(), r"\Athis function's client got forbidden[^/\n]*\s*\Z")

    def test_a_retired_key_stops_working(self):
        self.begin()
        keys = {kind: self.key_for(f"{kind}/") for kind in KINDS}
        self.change_secret("--add")
        self.serve()
        for kind, key in keys.items():
            self.assertEqual(self.status_of(kind, key, f"{kind}/"), 410)
        self.change_secret("--promote")
        self.change_secret("--retire")
        eventually(
            "all refuse it", lambda: all(self.status_of(it, keys[it], f"{it}/") == 401 for it in KINDS)
        )

    def test_only_the_cluster_calls_for_a_part_of_a_functions_prefix(self):
        self.begin()
        self.serve()
        for kind in KINDS:
            prefix = f"{kind}/ship/acme/"
            key = self.key_for(prefix)
            for fields in {}, {"voucher": ""}, {"voucher": key.hex()}, {"voucher": ["\ud83c"]}:
                self.assertEqual(self.status_of(kind, key, prefix, **fields), 401, fields)
        with metalog.Client(self.engine["address"], token=self.cluster.token("--all"), timeout=60) as client:
            for kind in KINDS:
                id = f"{kind}/ship/own/1"
                metalog.workflow.start(client, id, 10)
                eventually("it has run", lambda id=id: metalog.workflow.show(client, id).state == "waiting")
