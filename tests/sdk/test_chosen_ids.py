"""IDs that callers choose count once whatever is trimmed, and steps' keys belong to one cluster."""

import json
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

import metalog
from local_cluster import ROOT, LocalCluster
from metalog import request, workflow
from watching import PATIENCE_S
from workflow_stories import Stories, story

NODE_STARTS = """
const [sdk, endpoint] = process.argv.slice(1);
const { Client, workflow } = await import(sdk);
await workflow.start(new Client({ endpoints: [endpoint], timeoutMs: 120e3 }), "node", 1);
await workflow.start(new Client({ endpoints: [endpoint], timeoutMs: 120e3 }), "node/own", 1, { key: "own" });
"""


class AfterTheirRecordsHaveGone(Stories):
    up_flags = ("--set", "retention.chosen_ids=24h")

    def test_an_operation_counts_once(self):
        stock = metalog.State(self.client, "stock/", lambda count, more: (count + more, None), initial=0)
        stock.apply("leeds", 5, id="delivery")
        stock.apply("leeds", 1)
        self.assertRegex(list(self.client.records("stock/leeds"))[-2].id, r"^\$op/\$drawn/")
        self.client.release("stock/leeds")
        self.trim(forget=True)
        self.assertRaises(metalog.Trimmed, stock.apply, "leeds", 5, id="delivery")
        self.assertEqual(stock.get("leeds"), 0)

    def test_a_start_needs_a_key_and_a_signal_a_new_id(self):
        self.signal(id := "reused", "paid", name="payment")
        workflow.run(self.client, id, lambda context, _: None)
        self.trim(forget=True)
        with self.assertRaisesRegex(metalog.Trimmed, "a key of its own"):
            workflow.start(self.client, id)
        self.assertRaises(metalog.Trimmed, workflow.run, self.client, id, lambda context, _: None)
        self.assertTrue(workflow.start(self.client, id, key="second"))
        self.assertRaises(metalog.IdReused, workflow.signal, self.client, id, "paid", id="payment")
        self.signal(id, "paid", name="second payment")

    def test_a_start_with_a_key_counts_once_for_that_key(self):
        for key in "first", "second":
            workflow.run(self.client, id := "keyed", lambda context, _: None, key=key)
            self.trim(forget=True)
            for used in "first", key:
                self.assertRaises(metalog.Trimmed, workflow.start, self.client, id, key=used)

    def test_a_signal_that_looks_like_a_workflows_own_counts_once(self):
        def send(tag, **fields):
            self.client.append(tag, json.dumps(fields), id="signal/" + "a" * 32, also=["audit"])

        send("of a caller", event="paid")
        send("of a workflow", event="paid", life_7=None)
        self.trim(forget=True)
        self.assertRaises(metalog.IdReused, send, "of a caller", event="paid")
        send("of a workflow", event="paid", life_7=None)

    @story()
    def test_a_start_by_a_workflow_fails_that_workflow(self, id):
        self.begin_with(other := f"{id}/other", "echo")
        self.trim(forget=True)
        self.begin_with(id, "starter", other)
        self.assertIn("an earlier workflow has had this ID", self.assert_ends(id, "failed").error)


class WithinTheWindow(Stories):
    up_flags = ("--set", "retention.ids=24h")

    @story()
    def test_a_step_whose_key_is_refused_as_trimmed_ends_in_doubt(self, id):
        self.begin_with(id, "counted_once", f"labels/{id}", status=500, fails=["printed"])
        self.trim()
        self.assertEqual(self.call(id, "counted_once")["calls"], ["void"])
        self.assertIn("could repeat its effect: trimmed", self.assert_ends(id, "failed").error)


class StepsKeys(unittest.TestCase):
    def setUp(self):
        self.cluster = LocalCluster("--engines", "1", "--shards", "1")
        self.addCleanup(self.cluster.close)

    def connect(self):
        """A client whose first call is the one that needs the cluster's name."""
        address = self.cluster.nodes("engine")[0]["address"]
        return self.enterContext(metalog.Client(address, timeout=PATIENCE_S))

    def key_of_a_charge(self):
        return workflow.run(self.connect(), "ship/1", lambda context, _: context.step("charge", str))

    def test_stay_through_a_restore_and_differ_once_the_cluster_is_founded_again(self):
        backup = self.enterContext(tempfile.TemporaryDirectory()) + "/backup"
        self.cluster.run("backup", backup)
        first = self.key_of_a_charge()
        self.cluster.run("down")
        self.cluster.run("restore", backup)
        self.cluster.run("up")
        self.assertIsNone(workflow.show(self.connect(), "ship/1"))
        self.assertEqual(self.key_of_a_charge(), first)

        self.cluster.run("down")
        for folder in filter(Path.is_dir, self.cluster.dir.iterdir()):
            shutil.rmtree(folder)
        self.cluster.run("up")
        self.assertNotEqual(self.key_of_a_charge(), first)

    def test_are_the_same_whoever_starts_the_workflow(self):
        address = self.cluster.nodes("engine")[0]["address"]
        sdk = ROOT / "clients/typescript/dist/index.js"
        for id, key in ("{}", None), ("{}/own", "own"):
            self.connect().call(
                request.api("POST", "/v1/workflows/start", {"id": id.format("api"), "key": key})
            )
            workflow.start(self.connect(), id.format("python"), key=key)
            self.cluster.run("workflows", "start", id.format("command"), *(["--key", key] if key else []))
        subprocess.run(["node", "--input-type=module", "--eval", NODE_STARTS, sdk, address], check=True)
        client = self.connect()
        starters = "api", "python", "command", "node"
        [plain], [own] = (
            {json.loads(client.by_id(it + ending, "input").data)["key"] for it in starters}
            for ending in ("", "/own")
        )
        self.assertRegex(plain, r"^\$cluster/[0-9a-f]+$")
        self.assertEqual(own, f"{plain}/own")
