"""An admin sets quotas on a running cluster, and every client is told which one it has met."""

import itertools
import json
import os
import signal
import subprocess
import sys
import unittest
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import metalog
from local_cluster import METALOG, LocalCluster
from metalog import workflow
from secure_cluster import SecureCluster
from watching import PATIENCE_S, eventually, fetch

NODE_APPENDS = """
import { Client } from "metalog";
const client = new Client({ retry: false });
await client.append("acme/plain", "x").catch((error) => console.log(error.message));
await client.close();
"""
# A stall may time out a follower's first request, and then it begins again.
NODE_FOLLOWS = """
import { Client } from "metalog";
const client = new Client({ timeoutMs: 1000 });
for (let count = 0; count < 1000; ) {
  try {
    for await (const _ of client.follow("acme/events", { position: "acme/node", pageSize: 1 }))
      if (++count === 1000) break;
  } catch (error) {
    if (!error.retry) throw error;
  }
}
console.log("all");
await client.close();
"""
PYTHON_FOLLOWS = """
import itertools, metalog
client, last = metalog.Client(timeout=1), None
while not last:
    try:
        records = client.follow("acme/events", position="acme/python", page_size=1)
        last = next(itertools.islice(records, 999, None))
    except metalog.MetalogError as error:
        assert error.retry
print("all")
"""
FULL = "tenant acme is over its quota of 1048576 stored bytes"


class ManyShards(unittest.TestCase):
    def test_held_bytes_are_counted_though_one_loop_answers_for_several_shards_at_once(self):
        shape = "--f=0 --storage=1 --storage-loops=1 --sequencers=1 --engines=1 --shards=32"
        cluster = LocalCluster(*shape.split())
        self.addCleanup(cluster.close)
        patience = f"--timeout={PATIENCE_S}"
        cluster.run("quota", "set", "acme", "--stored=1GiB", "--prefix=acme/", patience)
        seq = int(cluster.run("append", "acme/held", "data", "--hold", patience))
        cluster.run("trim", f"--before={seq + 1}", patience)
        eventually(
            "they are counted",
            lambda: json.loads(cluster.run("quota", "list", "--json", patience))[0]["usage"]["held_bytes"],
        )


class Quotas(unittest.TestCase):
    def setUp(self):
        self.cluster = SecureCluster("--engines", "1", "--shards", "2")
        self.addCleanup(self.cluster.close)
        self.admin = self.cluster.token("--all")
        self.token = self.cluster.token("--tenant", "acme", "--read", "acme/", "--append", "acme/")
        self.engine = self.cluster.nodes("engine")[0]

    def do(self, *words):
        return self.cluster.run(*words, "--token", self.admin, "--timeout", str(PATIENCE_S))

    def client(self, **options):
        client = metalog.Client(self.engine["address"], token=self.token, timeout=PATIENCE_S, **options)
        return self.enterContext(client)

    def http(self, method, target, token, data=None):
        headers = {"Authorization": f"Bearer {token}"}
        request = urllib.request.Request(self.engine["http"] + target, data, headers, method=method)
        try:
            with urllib.request.urlopen(request) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def change(self, method, query, token=None):
        return self.http(method, f"/v1/quotas?timeout={PATIENCE_S}&{query}", token or self.admin)[0]

    def output(self, *command):
        variables = os.environ | {"METALOG_ENDPOINT": self.engine["address"], "METALOG_TOKEN": self.token}
        done = subprocess.run(
            command, env=variables, cwd=Path(__file__).parent, capture_output=True, text=True
        )
        return done.stdout + done.stderr

    @staticmethod
    def refusal(call):
        try:
            call()
        except metalog.MetalogError as error:
            return str(error)
        return ""

    def fill(self):
        self.do("quota", "set", "acme", "--stored", "1MiB", "--prefix", "acme/")
        once = self.client(retry=False)
        eventually("it is full", lambda: FULL in self.refusal(lambda: once.append("acme/1", bytes(500_000))))

    def test_a_full_tenants_call_on_an_object_names_the_quota(self):
        self.fill()
        target = "/v1/positions?name=acme/copier&seq=1&timeout=0.2"
        eventually("the refusal has its name", lambda: FULL in self.http("PUT", target, self.token)[1])

    def test_a_full_tenants_read_that_times_out_does_not_name_the_quota(self):
        self.fill()
        for node in self.cluster.nodes("sequencer"):
            os.kill(node["pid"], signal.SIGSTOP)
            self.addCleanup(os.kill, node["pid"], signal.SIGCONT)
        self.http("POST", "/v1/records?tag=acme/1&timeout=0.3", self.token, bytes(500_000))
        self.assertEqual(self.http("GET", "/v1/state?key=acme/key&timeout=0.1", self.token)[0], 503)

    def test_a_full_tenants_followers_do_not_wait_for_a_save_at_each_page(self):
        self.client().append_batch("acme/events", [metalog.Entry("")] * 1000)
        self.fill()
        programs = ["node", "--input-type=module", "-e", NODE_FOLLOWS], [sys.executable, "-c", PYTHON_FOLLOWS]
        with ThreadPoolExecutor() as pool:
            outputs = pool.map(lambda words: self.output("timeout", str(PATIENCE_S), *words), programs)
            self.assertEqual(list(outputs), ["all\n"] * 2)

    def test_a_full_tenants_workflow_ends_and_a_trim_makes_room(self):
        self.do("quota", "set", "acme", "--stored", "1MiB", "--prefix", "acme/")
        once, patient = self.client(retry=False), self.client()

        def fill(_key):
            append = lambda: once.append("acme/plain", b"x" * 100_000)  # noqa: E731
            eventually("it is full", lambda: FULL in self.refusal(append))

        def ship(context, _input):
            context.step("fill", fill)
            return context.step("bill", lambda _key: "billed")

        self.assertEqual(workflow.run(patient, "acme/1", ship, None), "billed")
        attempts = {
            "TypeScript": lambda: self.output("node", "--input-type=module", "-e", NODE_APPENDS),
            "C++": lambda: self.output(METALOG, "append", "acme/plain", "x", "--timeout", "1"),
            "HTTP": lambda: self.http("POST", "/v1/records?tag=acme/plain&timeout=1", self.token, b"x")[1],
        }
        for name, attempt in attempts.items():
            eventually(f"{name} is refused", lambda attempt=attempt: FULL in attempt())

        eventually(
            "status shows it", lambda: self.cluster.status()["quotas"][0]["usage"]["stored_bytes"] >> 19
        )
        self.assertRegex(self.do("quota", "list"), r"acme +\d+ +\d+KiB of 1MiB +0KiB +acme/\*")
        urls = [node["http"] + "/metrics" for node in self.cluster.nodes("sequencer")]
        sample = 'metalog_tenant_stored_bytes_limit{loop="0",tenant="acme"} 1048576'
        eventually("the metrics show it", lambda: any(sample in fetch(url)[1] for url in urls))
        self.do("trim", "--before", str(int(self.do("tail")) + 1))
        patient.append("acme/plain", b"x")

    def test_only_an_admin_sets_a_rate_over_http(self):
        self.assertEqual(self.change("PUT", "tenant=acme&rate=1", self.token), 403)
        for bad in "rate=1", "tenant=a", "tenant=a&rate=0", "tenant=a&stored_bytes=9", "tenant=%ff&rate=1":
            self.assertEqual(self.change("PUT", bad), 400, bad)
        self.assertEqual(self.change("PUT", "tenant=acme&rate=1&if_version=0"), 200)
        self.assertEqual(self.change("DELETE", "tenant=acme&if_version=0"), 409)
        self.assertEqual(json.loads(self.do("quota", "list", "--json"))[0]["rate"], 1)
        once = self.client(retry=False)
        tails = lambda: [once.tail() for _ in range(20)]  # noqa: E731
        eventually("it is refused", lambda: "quota of 1 calls a second" in self.refusal(tails))
        self.assertEqual(self.do("quota", "remove", "acme"), "")
        eventually("it is free", lambda: not self.refusal(tails))

    def test_one_date_serves_each_tenant_once(self):
        rates = itertools.count(1)

        def serves_both():
            """A new leader remembers no changes, so an election may spoil a try."""
            refusal = self.http(
                "PUT", f"/v1/quotas?timeout={PATIENCE_S}&tenant=c&rate=1&since=1", self.admin
            )[1]
            date = f"since=1&upto={json.loads(refusal)['last']}"
            first, other, late = (
                self.change("PUT", f"tenant={it}&rate={next(rates)}&{date}") for it in "aba"
            )
            self.assertNotEqual((first, late), (200, 200))
            return (first, other, late) == (200, 200, 409)

        eventually("both tenants are served", serves_both)
