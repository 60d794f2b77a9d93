"""Workflows charge after a backup, and are cancelled once that has been restored."""

import itertools
import json
import tempfile

import metalog
from metalog import workflow
from test_conformance import COMMANDS
from workflow_stories import Stories, story

PLANS = {
    "plain": ["packed", "charge"],
    "checkpoint": ["packed", "checkpoint", "checkpoint", "charge"],
    "child": ["packed", "child", "charge"],
    "completing": ["packed", "charge"],
    "waiting": None,
    "counting": None,
    "unaware": None,
}


class Restored(Stories):
    @classmethod
    def setUpClass(cls):
        """No run comes before the restore, since nothing of it would be left."""
        super().setUpClass()
        for kind, (name, plan) in itertools.product(COMMANDS, PLANS.items()):
            workflow.start(cls.client, f"{kind}/{name}", plan)
        backup = cls.enterClassContext(tempfile.TemporaryDirectory())
        for command in ["backup", backup], ["down"], ["restore", backup], ["up"], ["down"], ["up"]:
            cls.cluster.run(*command)
        cls.client = cls.enterClassContext(metalog.Client(**cls.options))

    def assert_names_the_restore(self, id):
        self.assertIn("a restore has cut its history", self.assert_ends(id, "failed").error)

    @story()
    def test_a_step_without_a_claim_is_undone(self, _):
        for id in f"{self.kind}/plain", f"{self.kind}/checkpoint":
            workflow.cancel(self.client, id)
            self.signal(id, "packed")
            self.call(id, "packed_first")
            self.assertEqual(self.books(id), ["undo charge in doubt"])
            self.assert_names_the_restore(id)

    @story()
    def test_so_is_that_of_a_child_which_is_started_again(self, _):
        self.signal(parent := f"{self.kind}/child", "packed")
        self.call(parent, "packed_first")
        workflow.cancel(self.client, child := f"{parent}/child")
        for id in child, parent:
            self.call(id, "packed_first")
        self.assertEqual(self.books(child) + self.books(parent), ["undo charge in doubt", "refund the child"])
        self.assert_names_the_restore(child)

    @story()
    def test_a_cancel_that_comes_before_the_charge_is_reached_fails(self, _):
        workflow.cancel(self.client, id := f"{self.kind}/waiting")
        self.call(id, "labelled")
        self.assert_names_the_restore(id)

    @story()
    def test_a_result_and_a_later_workflow_are_as_usual(self, later):
        for event in "packed", "customs":
            self.signal(id := f"{self.kind}/completing", event, 7)
        self.call(id, "packed_first")
        self.assert_ends(id, result=7)
        workflow.start(self.client, later, ["checkpoint", "charge"])
        workflow.cancel(self.client, later)
        self.call(later, "packed_first")
        self.assertEqual(self.books(later), [])
        self.assert_ends(later, "cancelled")

    @story()
    def test_shared_state_was_restored_too_and_needs_no_undo(self, _):
        workflow.cancel(self.client, id := f"{self.kind}/counting")
        self.assertEqual(self.call(id, "counting")["calls"], [])
        self.assertIsNone(self.client.latest(f"count/{id}"))

    @story()
    def test_only_what_is_provably_whole_is_marked_so(self, later):
        def marks(id):
            starts = [
                it
                for it in self.client.records(id)
                if it.tag == id and it.id.endswith(("input", "checkpoint"))
            ]
            return [json.loads(it.data).get("whole") for it in starts]

        plan = ["checkpoint", "checkpoint", "child", "charge"]
        workflow.start(self.client, later, plan)
        start = json.dumps({"value": plan, "workflow_format": 5})
        self.client.append(old := f"{later}/old sdks child", start, id="input", also=["parent"], hold=True)
        for id, mark in (later, True), (old, None):
            self.call(id, "packed_first")
            self.assertEqual(marks(id) + marks(f"{id}/child"), [None, mark, mark, mark])

    @story("blocking")
    def test_a_restart_needs_force_though_an_old_sdks_result_names_no_restore(self, later):
        workflow.start(self.client, later)
        cut = f"{self.kind}/unaware"
        for id in later, cut:
            self.client.append(id, '{"step":"step/label","run":"a","ms":9}', id="call/label/1")
            self.client.append(id, '{"error":"refused"}', id="step/label")
            self.client.append(id, '{"error":"refused","step":"label"}', id="result", release="workflow")
        with self.assertRaisesRegex(metalog.MetalogError, "a restore may have cut its history"):
            workflow.restart(self.client, cut)
        self.assertEqual(workflow.restart(self.client, cut, force=True), f"{cut}~2")
        self.assertEqual(workflow.restart(self.client, later), f"{later}~2")
