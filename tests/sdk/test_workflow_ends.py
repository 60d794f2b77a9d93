"""How runs and workflows end, and what an ID's earlier life leaves to the next."""

import itertools
import json

from metalog import Trimmed, request, workflow
from step_keys import key_of
from watching import eventually
from workflow_stories import CONCURRENT, Stories, story


class Ends(Stories):
    @story()
    def test_a_signal_between_the_last_polls_and_the_result_is_taken(self, prefix):
        for event, total, untaken in ("cash", 11, 0), ("card", 11, 0), ("other", 1, 1):
            workflow.start(self.client, id := f"{prefix[:25]}/{event}", ["cash", "card"])
            self.signal(id, "cash", 1)
            answer, gate = self.stalled(id, "draining", "result")
            twin, twins_gate = self.stalled(id, "draining", "result")
            self.signal(id, event, 10)
            gate.open()
            twins_gate.open()
            self.assertEqual((answer()["status"], twin()["status"]), (200, 200))
            self.assertEqual(self.assert_ends(id, result=total).untaken_count, untaken)

    def check_takes_late_signals(self, prefix, name):
        """Each comes while a result is on its way."""
        for number, events in enumerate(itertools.product(["cash", "card"], repeat=3)):
            workflow.start(self.client, id := f"{prefix[:30]}/{number}", ["cash", "card"])
            self.signal(id, "card", 10)
            answer, *gates = self.stalled(id, name, *["result"] * len(events))
            for gate, event in zip(gates, events, strict=True):
                gate.await_run()
                self.signal(id, event, 1)
                gate.open()
            self.assertEqual(answer()["status"], 200)
            self.assertEqual(self.assert_ends(id, result=13).untaken_count, 0)

    @story()
    def test_one_events_signals_leave_another_drained(self, prefix):
        self.check_takes_late_signals(prefix, "draining")

    @story(*CONCURRENT)
    def test_branches_that_drain_beside_a_sleep_leave_no_signal(self, prefix):
        self.check_takes_late_signals(prefix, "draining_side_by_side")

    @story()
    def test_a_replay_appends_nothing_for_the_signals_that_had_come_before_it(self, id):
        workflow.start(self.client, id, ["cash", "card"])
        for _ in range(20):
            self.signal(id, "card", 10)
        answer, *gates = self.stalled(id, "draining", *["result"] * 3)
        for gate in gates:
            gate.await_run()
            self.signal(id, "cash", 1)
            gate.open()
        self.assertEqual(answer()["status"], 200)
        self.assertEqual(self.assert_ends(id, result=203).untaken_count, 0)
        verdicts = [it for it in self.ids(id) if it.startswith("wait/") and it.endswith("/card")]
        self.assertEqual(len(verdicts), 20 + 1 + len(gates))

    @story()
    def test_a_sender_that_overtakes_every_replay_lets_the_drain_end(self, id):
        workflow.start(self.client, id, ["cash"])
        answer, *gates = self.stalled(id, "draining", *["result"] * 101)
        for gate in gates:
            gate.await_run()
            self.signal(id, "cash", 1)
            gate.open()
        self.assertEqual(answer()["status"], 200)
        self.assertEqual(self.assert_ends(id, result=100).untaken_count, 1)

    @story()
    def test_a_slow_twins_deadline_for_a_void_poll_halts_nothing(self, prefix):
        for has_condition in True, False:
            workflow.start(self.client, id := f"{prefix[:30]}/{has_condition}", ["cash", "card"])
            slow, gate = self.stalled(id, "draining", "deadline/1/card")
            self.signal(id, "card", 10)
            self.signal(id, "cash", 1)
            twin, twins_gate = self.stalled(id, "draining", "deadline/2/cash")
            if not has_condition:
                self.client.append(id, '{"value":0,"ms":0,"in_step":false}', id="deadline/1/card")
            gate.open()
            self.assertEqual(slow()["status"], 200)
            twins_gate.open()
            self.assertEqual(twin()["status"], 200)
            self.assert_ends(id, result=11)
            self.assertEqual("deadline/1/card" in self.ids(id), not has_condition)

    @story(*CONCURRENT)
    def test_a_void_poll_has_no_right_to_its_signal(self, id):
        workflow.start(self.client, id)
        answer, first, second = self.stalled(id, "raced_poll", "wait/1/cash", "result")
        self.signal(id, "card", 10)
        first.open()
        second.await_run()
        self.signal(id, "cash", 1)
        second.open()
        self.assertEqual(answer()["status"], 200)
        self.assert_ends(id, result=10)
        self.assertIn("wait/1+/cash", self.ids(id))

    @story()
    def test_an_awaited_child_takes_or_refuses_each_signal_too(self, id):
        self.begin_with(id, "parent_of_a_till", child := f"{id}/child")
        answer, first, second = self.stalled(child, "draining", "workflow/c", "workflow/c")
        self.signal(child, "cash", 1, "first")
        first.open()
        second.await_run()  # It has taken that signal, and closes again.
        twin, gate = self.stalled(child, "draining", "workflow/child/")
        self.assertFalse(workflow.signal(self.client, child, "cash", 10))
        self.signal(child, "cash", 1, "first")
        gate.open()
        second.open()
        self.assertEqual((answer()["status"], twin()["status"]), (200, 200))
        self.call(id, "parent_of_a_till")
        self.assert_ends(id, result=1)
        self.assertEqual(self.assert_ends(child, result=1).untaken_count, 0)

    def assert_force_leaves(self, id, *names):
        self.cluster.run("workflows", "cancel", id, "--force")
        shown = self.client.call(request.api("GET", "/v1/workflows/show", {"id": id}))
        for status in shown, self.assert_ends(id, "cancelled")._asdict():
            self.assertEqual([it["id"] for it in status["untaken"]], list(names))
            self.assertEqual(status["untaken_count"], len(names))

    @story()
    def test_a_run_calls_nothing_once_a_forced_end_has_begun_and_finishes_that(self, id):
        self.begin_with(id, "labels", True)
        self.signal(id, "packed", name="first")
        answer, gate = self.stalled(id, "labels", "call/")
        self.client.append(id, '{"reason": "fraud"}', id="workflow/ending", hold="if_new")
        gate.open()
        self.assertEqual(answer()["calls"], [])
        status = self.assert_ends(id, "cancelled")
        self.assertEqual((status.error, [it["id"] for it in status.untaken]), ("fraud", ["first"]))

    def check_passes_no_listed_signal_on(self, id, name):
        self.begin_with(id, name, 1)
        self.signal(id, "deposit", ledger := f"{id}/ledger", "first")
        answer, gate = self.stalled(id, name, "counts/")
        self.assert_force_leaves(id, "first")
        gate.open()
        answer()
        self.assertEqual(self.ids(ledger), [])

    @story()
    def test_a_signal_that_a_forced_end_lists_isnt_passed_on(self, id):
        self.check_passes_no_listed_signal_on(id, "answering")

    @story(*CONCURRENT)
    def test_nor_is_it_passed_on_beside_a_wait(self, id):
        self.check_passes_no_listed_signal_on(id, "answering_beside_a_wait")

    @story()
    def test_a_forced_end_leaves_out_a_signal_whose_step_has_been_called(self, id):
        self.signal(id, "tipped", name="tip")
        self.begin_with(id, "labels", True)
        for name in "first", "second":
            self.signal(id, "packed", name=name)
        self.call(id, "labels", status=500, fails=["old label"])
        self.assert_force_leaves(id, "tip", "second")

    @story()
    def test_and_one_that_has_led_to_another_signal(self, id):
        self.begin_with(id, "order", {"id": f"{id}/till", "starts": False})
        self.signal(id, "paid")
        answer, gate = self.stalled(id, "order", "workflow/suspend/")
        self.assert_force_leaves(id)
        gate.open()
        answer()

    @story()
    def test_a_forced_end_lists_what_is_left_of_a_backlog(self, prefix):
        for size in 1, 20_000:  # Only small signals are copied before a checkpoint.
            workflow.start(self.client, id := f"{prefix}/{size}", [["b"], ["a"], ["b", "never"]])
            for name in "a1", "a2", "b1", "b2", "b3":
                self.signal(id, name[0], "x" * size, name)
            self.call(id, "rounds")
            self.trim()
            self.signal(id, "c", name="c1")
            self.assert_force_leaves(id, "a2", "b3", "c1")

    @story()
    def test_a_negative_length_of_time_has_passed(self, id):
        self.begin_with(id, "overslept")
        self.assertIn("no 'scan' came in time", self.assert_ends(id, "failed").error)

    @story(*CONCURRENT)
    def test_a_run_that_fails_first_records_its_other_calls(self, prefix):
        for attempts in None, 1:
            workflow.start(self.client, id := f"{prefix}/{attempts}", attempts)
            finish = self.held(id, "charged_beside_an_inner_label", "charge", fails=["label"])
            eventually("the label is given up", lambda id=id: self.ids(id)[-1].startswith("called/"))
            self.assertEqual(finish()["status"], 500)
            self.assertEqual(self.call(id, "charged_beside_an_inner_label")["calls"], ["label"])
            self.assert_ends(id)

    @story(*CONCURRENT)
    def test_a_signal_to_itself_and_its_wait_end_in_one_order(self, id):
        self.begin_with(id, "signalling_itself")
        self.signal(id, "end")
        self.call(id, "signalling_itself")
        self.assert_ends(id)

    @story()
    def test_an_undo_can_signal_and_its_error_keeps_its_class(self, id):
        self.begin_with(id, "with_odd_undos")
        self.assertEqual([json.loads(it.data)["value"] for it in self.records(f"{id}/depot")], [1, 2])
        result = json.loads(self.client.latest(id).data)
        self.assertEqual((result["classes"], result["fields"]["code"]), (["Declined"], "closed"))

    @story()
    def test_an_undo_waits_for_a_place_under_its_steps_limit(self, id):
        workflow.start(self.client, id)
        self.client.append(id, '{"in_step": false}', id="step/book")
        self.call(id, "undone_under_a_limit")
        self.assertEqual(workflow.show(self.client, id).limit, "dhl")

    @story()
    def test_a_call_that_hangs_for_many_timeouts_holds_up_no_undo(self, id):
        workflow.start(self.client, id, 1)
        finish = self.held(id, "counted", "charge", fields={"timeout_ms": 1})
        eventually("it is undone", lambda: self.begin_call(id, "counted", {"timeout_ms": 1})()["calls"])
        self.assertEqual(self.books(id), ["undo charge in doubt"])
        finish()

    @story("blocking")
    def test_a_step_with_three_hung_calls_is_called_again_after_a_pause(self, id):
        workflow.start(self.client, id)
        hung = [self.held(id, "counted", "charge", fields={"timeout_ms": 1}) for _ in range(3)]
        eventually("it is called", lambda: self.begin_call(id, "counted", {"timeout_ms": 1})()["calls"])
        self.assertEqual(self.books(id), ["charge"])
        for finish in hung:
            finish()

    @story()
    def test_the_outcome_of_an_earlier_lifes_child_is_passed_over(self, id):
        workflow.start(self.client, id, child := f"{id}/child")
        self.client.append(id, '{"value": "old"}', id=f"workflow/child/{key_of(id, f'child/{child}')}")
        self.call(id, "parent")
        self.call(child, "twice_round")
        self.call(id, "parent")
        self.assert_ends(id, result=2)

    @story()
    def test_a_tag_that_has_lost_records_isnt_said_to_have_been_started(self, id):
        self.client.append("order", "placed", also=[child := f"{id}/child"])
        self.trim()
        with self.assertRaisesRegex(Trimmed, "unknown whether it has run"):
            workflow.start(self.client, child)
        self.begin_with(id, "parent", child)
        self.assertIn("can't be started", self.assert_ends(id, "failed").error)
