"""A call about a workflow ends though its tag never rests, and takes no plain tag for a workflow."""

import itertools
import os
import subprocess
import unittest
from pathlib import Path

import metalog
from conformance_cluster import ConformanceCluster
from metalog import workflow

NUMBERS = itertools.count()


class Overtaken(metalog.Client):
    """Before each of its calls, another client appends to the tag."""

    def __init__(self, other, endpoint, tag, kind):
        super().__init__(endpoint, timeout=60)
        self.other, self.tag, self.kind, self.calls = other, tag, kind, 0

    def call(self, request):
        self.calls += 1
        assert self.calls < 200, "the call never ends"
        try:
            self.other.append(self.tag, '{"event": "e"}', id=f"{self.kind}/{next(NUMBERS)}")
        except metalog.MetalogError as error:
            if error.code != "ended":
                raise
        return super().call(request)


class BusyTags(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cluster = ConformanceCluster()
        cls.addClassCleanup(cluster.close)
        cls.endpoint = cluster.names["engine0"]
        cls.client = cls.enterClassContext(metalog.Client(cls.endpoint, timeout=60))

    def overtaken(self, tag, kind="plain"):
        return self.enterContext(Overtaken(self.client, self.endpoint, tag, kind))

    def test_a_queue_that_has_lost_records_is_no_workflow(self):
        self.client.append("queue", "", hold=True)
        kept = self.client.append("queue", "").seq
        self.client.release("queue", before=kept)
        self.client.trim(kept + 1)
        self.assertFalse(workflow.cancel(self.overtaken("queue"), "queue"))
        self.assertRaises(metalog.Trimmed, workflow.start, self.overtaken("queue"), "queue")

    def test_steady_signals_keep_no_start_out(self):
        self.assertTrue(workflow.start(self.overtaken("new", "signal"), "new"))
        self.assertFalse(workflow.start(self.client, "new"))

    def test_steady_signals_keep_no_hand_over_out(self):
        self.client.append("own", '{"workflow_format": 2}', id="input", hold=True)
        self.assertFalse(workflow.start(self.overtaken("own", "signal"), "own"))
        self.assertTrue(self.client.by_id("own", "workflow/start"))

    def test_steady_signals_stop_no_unheld_run(self):
        def ship(context, _):
            return context.step("label", lambda key: "done")

        self.client.append("unheld", '{"workflow_format": 2, "hold": false}', id="input")
        self.assertEqual(workflow.run(self.overtaken("unheld", "signal"), "unheld", ship, hold=False), "done")

    def test_a_record_with_the_id_input_makes_no_workflow(self):
        self.client.append("form/plain", '{"field": 1}', id="input", hold=True)
        workflow.start(self.client, "form/started")
        self.assertIsNone(workflow.show(self.client, "form/plain"))
        self.assertEqual([it.id for it in workflow.unfinished(self.client, "form/")], ["form/started"])

    def test_node(self):
        script = Path(__file__).with_name("node_busy_tags.js")
        environment = {**os.environ, "METALOG_ENDPOINT": self.endpoint}
        done = subprocess.run(["node", script], env=environment, capture_output=True, text=True, timeout=300)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
