"""A failed workflow goes on from a step, as a new one, and repeats no effect."""

import json
from concurrent.futures import ThreadPoolExecutor

from metalog import MetalogError, workflow
from step_keys import step_key
from workflow_stories import CONCURRENT, Stories, story


class Restarts(Stories):
    def assert_refused(self, reason, id, **options):
        with self.assertRaisesRegex(MetalogError, reason):
            workflow.restart(self.client, id, **options)

    def fail_with(self, id, name, **options):
        self.begin_with(id, name, code=0, **options)
        self.assert_ends(id, "failed")

    @story()
    def test_the_copy_sees_what_the_failed_one_saw(self, prefix):
        for name in "long_way", "long_way_round":
            workflow.start(self.client, id := f"{prefix}/{name}", labels={"a": "b"})
            self.call(id, name)
            self.signal(id, "customs", "cleared")
            while workflow.show(self.client, id).events != ["ready"]:
                self.call(id, name)
            for event in "complaint", "scan", "ready":
                self.signal(id, event, f"a {event}")
            self.assert_refused("only a workflow that has failed", id)
            self.call(id, name, code=0)
            self.assertEqual(second := workflow.restart(self.client, id), f"{id}~2")
            self.assertEqual(self.call(second, name, code=0)["calls"], [])
            self.assertEqual(third := workflow.restart(self.client, second), f"{id}~3")
            self.assertEqual(self.call(third, name, code=1)["calls"], ["label"])
            status = self.assert_ends(third, result=["cleared", "no complaint", "a scan"])
            self.assertEqual(status.labels, {"a": "b"})

    @story()
    def test_a_step_that_was_undone_is_made_again(self, id):
        self.fail_with(id, "undone_for_a_label")
        self.assert_refused("'charge' was undone", id, from_step="label", force=True)
        self.assert_refused("'check' has succeeded", id, from_step="check")
        calls = self.call(workflow.restart(self.client, id), "undone_for_a_label", code=1)["calls"]
        self.assertEqual(calls, ["charge", "label"])

    @story()
    def test_the_name_that_a_run_gave_is_not_taken_for_the_functions(self, id):
        def dies(_context, _):
            raise SystemExit

        with self.assertRaises(SystemExit):
            workflow.run(self.client, id, dies, name="nightly")
        workflow.start(self.client, id)
        self.call(id, name := "undone_for_a_label", code=0)
        # A copy from the first step on has no step to show that it has got under way.
        copy = workflow.restart(self.client, id, from_step="check", force=True)
        self.assertEqual(self.call(copy, name, code=1)["calls"], ["check", "charge", "label"])
        self.assert_ends(copy)

    @story("blocking")
    def test_the_steps_inside_one_that_was_undone_are_made_again(self, id):
        self.fail_with(id, name := "undone_with_its_inner_step")
        self.assertIn("step/$undo pay", self.ids(id))
        self.assertEqual(
            self.call(workflow.restart(self.client, id), name, code=1)["calls"], ["charge", "label"]
        )

    @story("blocking")
    def test_it_cannot_go_on_from_an_undo_that_has_succeeded(self, id):
        self.fail_with(id, "undone_for_a_label")
        self.assert_refused("'charge' was undone", id, from_step="$undo charge", force=True)

    @story("blocking")
    def test_a_step_in_doubt_keeps_its_key_through_a_copy_that_never_reaches_it(self, id):
        self.begin_with(id, name := "labelled_and_charged_once", code=1, fails=["charge"])
        self.call(second := workflow.restart(self.client, id, from_step="label", force=True), name, code=0)
        self.call(third := workflow.restart(self.client, second), name, code=1)
        self.assert_ends(third, result=step_key(self.client, id, "step/charge"))

    @story()
    def test_a_failed_undo_lets_no_copy_keep_a_step_that_was_undone(self, id):
        self.fail_with(id, "undo_refused")
        self.assert_refused("'charge' has succeeded", id)
        calls = self.call(workflow.restart(self.client, id, force=True), "undo_with_a_receipt")["calls"]
        self.assertEqual(calls[:2], ["reserve", "charge"])

    @story("blocking")
    def test_a_number_in_the_users_own_id_is_not_counted_up(self, prefix):
        self.fail_with(id := f"{prefix}~41", "undone_for_a_label")
        self.assertEqual(second := workflow.restart(self.client, id), f"{id}~2")
        self.call(second, "undone_for_a_label", code=0)
        self.assertEqual(workflow.restart(self.client, second), f"{id}~3")

    @story()
    def test_a_step_in_doubt_takes_force_and_keeps_its_key(self, id):
        self.fail_with(id, "once_with_its_key", fails=["charge"])
        self.assert_refused("'charge' may have had its effect", id)
        self.call(new := workflow.restart(self.client, id, force=True), "once_with_its_key")
        self.assert_ends(new, result=step_key(self.client, id, "step/charge"))

    @story(*CONCURRENT)
    def test_a_cancel_stops_no_plain_step_beside_a_copied_one(self, id):
        self.fail_with(id, "transfer")
        workflow.cancel(self.client, copy := workflow.restart(self.client, id))
        self.assertEqual(self.call(copy, "transfer", code=1)["calls"], ["credit"])

    @story()
    def test_a_copy_undoes_a_step_in_doubt_that_it_stops_before_any_claim(self, id):
        copied = {"value": "nowhere", "workflow_format": 5, "keys": {"step/label": "a" * 32}}
        self.client.append(id, json.dumps(copied), id="input", hold=True)
        workflow.cancel(self.client, id)
        self.assertEqual(self.call(id, "counted_once")["calls"], ["void"])

    @story("blocking")
    def test_a_refund_or_a_signal_that_was_sent_rules_it_out(self, id):
        self.fail_with(id, "refunded_by_hand")
        self.assert_refused("'refund' has succeeded", id)
        self.assert_refused("no outcome of a step 'lable'", id, from_step="lable")
        self.fail_with(id := f"{id}/2", "telling")
        self.assert_refused("had signalled", id, force=True)
        self.assert_refused("no workflow with this ID", "nobody")

    @story("blocking")
    def test_it_is_restarted_once_however_many_try(self, id):
        self.fail_with(id, "undone_for_a_label")
        self.client.append(f"{id}/taken", "")
        self.assert_refused("is in use", id, new_id=f"{id}/taken")
        ids = [f"{id}/{n}" for n in range(8)]
        with ThreadPoolExecutor(len(ids)) as threads:
            tries = [threads.submit(workflow.restart, self.client, id, new_id=it) for it in ids]
        (winner,) = [it.result() for it in tries if not it.exception()]
        self.assertEqual([it for it in ids if workflow.show(self.client, it)], [winner])
        self.call(winner, "undone_for_a_label", code=1)
        before = self.ids(winner)
        self.assertEqual(workflow.restart(self.client, id, new_id=winner), winner)
        self.assertEqual(self.ids(winner), before)
        self.assert_refused(f"restarted already, as {winner}", id, force=True)
