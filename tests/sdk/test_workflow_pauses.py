"""How often a failing step is called: by default, with `backoff`, and after `RetryAfter`."""

import email.utils
import json
import time

from metalog import workflow
from workflow_stories import Stories, story

HOUR = 3600


class Pauses(Stories):
    def pauses(self, id):
        return [
            json.loads(it.data)["ms"] / 1000 for it in self.client.records(id) if it.id.startswith("pause/")
        ]

    def fail_once_more(self, id, **options):
        workflow.retry(self.client, id)
        self.assertEqual(self.call(id, "patient", fails=["book"], **options)["calls"], ["book"])

    @story()
    def test_by_default_only_a_steps_first_run_retries_it(self, id):
        failing = {"status": 500, "fails": ["book"] * 9}
        self.assertEqual(len(self.begin_with(id, "patient", {}, **failing)["calls"]), 4)
        for _ in range(9):
            self.assertEqual(len(self.call(id, "patient", **failing)["calls"]), 1)

    @story()
    def test_a_pause_holds_no_process_and_only_an_operator_ends_it_early(self, id):
        self.assertEqual(self.begin_with(id, "patient", {"after": HOUR}, fails=["book"])["calls"], ["book"])
        status = workflow.show(self.client, id)
        self.assertEqual((status.state, status.step, self.pauses(id)), ("waiting", "book", [HOUR]))
        self.assertIn("the carrier is busy", status.error)
        self.assertGreater(status.until, self.client.latest(id).time + (HOUR - 600) * 1000)
        self.signal(id, "noise")
        self.assertEqual(self.call(id, "patient")["calls"], [])
        self.assertEqual(self.misfits(id, "patient"), {})
        workflow.retry(self.client, id)
        self.assertEqual(self.call(id, "patient")["calls"], ["book"])
        self.assert_ends(id)

    @story()
    def test_an_inner_steps_pause_holds_its_process_for_less_than_a_timeout(self, id):
        policy, short = {"after": HOUR, "inner": True}, {"timeout_ms": 300}
        self.assertEqual(
            self.begin_with(id, "patient", policy, fails=["book"], fields=short)["calls"], ["book"]
        )
        status = workflow.show(self.client, id)
        self.assertEqual((status.state, status.step, self.pauses(id)), ("waiting", "book", [HOUR]))
        self.assertGreater(status.until, self.client.latest(id).time + (HOUR - 600) * 1000)
        workflow.retry(self.client, id)
        self.assertEqual(self.call(id, "patient")["calls"], ["book"])
        self.assert_ends(id)

    @story()
    def test_pauses_double_up_to_the_longest_over_all_runs(self, id):
        self.begin_with(id, "patient", {"backoff": [HOUR, 100 * HOUR]}, fails=["book"])
        for _ in range(9):
            self.fail_once_more(id)
        for pause, hours in zip(self.pauses(id), (1, 2, 4, 8, 16, 32, 64, 100, 100, 100), strict=True):
            self.assertTrue(0.75 * hours * HOUR <= pause <= hours * HOUR, (pause, hours))

    @story()
    def test_a_short_pause_ends_by_itself(self, id):
        calls = self.begin_with(id, "patient", {"backoff": [0.01, 0.02]}, fails=["book"] * 10)["calls"]
        self.assertEqual((len(calls), self.books(id)), (11, ["book"]))
        self.assert_ends(id)

    @story()
    def test_the_last_attempt_has_no_pause(self, id):
        self.begin_with(id, "patient", {"after": HOUR, "attempts": 2}, fails=["book"])
        self.fail_once_more(id)
        self.assertIn("used up its attempts", self.assert_ends(id, "failed").error)

    @story()
    def test_a_cancel_stops_a_cancellable_step_at_once(self, id):
        self.begin_with(id, "patient", {"after": HOUR, "cancellable": True}, fails=["book"])
        workflow.cancel(self.client, id)
        self.assertEqual(self.call(id, "patient")["calls"], [])
        self.assert_ends(id, "cancelled")

    @story()
    def test_a_cancel_stops_it_at_once_however_often_it_has_paused(self, id):
        self.begin_with(id, "patient", {"after": HOUR, "cancellable": True}, fails=["book"])
        for _ in range(9):
            self.fail_once_more(id)
        workflow.cancel(self.client, id)
        self.assertEqual(self.call(id, "patient")["calls"], [])
        self.assert_ends(id, "cancelled")

    def assert_cancel_outwaits_calls(self, id):
        workflow.cancel(self.client, id)
        self.assertEqual(self.call(id, "patient")["calls"], [])
        self.assertEqual(workflow.show(self.client, id).state, "waiting")
        quiet = next(it for it in self.client.records(id) if it.id.startswith("quiet/"))
        self.client.append(id, "{}", id=f"alarm/{quiet.seq}")
        self.assertEqual(self.call(id, "patient")["calls"], [])
        self.assert_ends(id, "cancelled")

    @story()
    def test_a_cancel_calls_nothing_under_the_shared_claim(self, id):
        workflow.start(self.client, id, {"cancellable": True})
        for _ in range(9):
            self.call(id, "patient", status=500, fails=["book"] * 4)
        self.assert_cancel_outwaits_calls(id)

    @story()
    def test_a_cancel_calls_no_step_that_has_paused_since_a_run_hung(self, id):
        workflow.start(self.client, id, {"after": HOUR, "cancellable": True})
        finish_twin = self.held(id, "patient", "book", fails=["book"])
        self.call(id, "patient", fails=["book"])
        self.assert_cancel_outwaits_calls(id)
        finish_twin()

    @story()
    def test_a_pause_shares_a_batch_with_its_failure(self, prefix):
        for attempts in {}, {"attempts": 3}:
            workflow.start(self.client, id := f"{prefix}/{len(attempts)}", {"after": HOUR} | attempts)
            answer, gate = self.stalled(id, "patient", "pause/", fails=["book"])
            self.assertFalse([it for it in self.ids(id) if it.startswith("called/")])
            gate.open(), answer()
            self.assertEqual(self.pauses(id), [HOUR])

    @story()
    def test_the_longest_pause_in_a_group_counts(self, id):
        self.begin_with(id, "patient", {"after": HOUR, "grouped": True}, fails=["book"])
        self.assertEqual(self.pauses(id), [HOUR])

    @story()
    def test_a_headers_value_gives_its_pause_or_else_a_minute(self, prefix):
        headers = {" 120": 120, None: 60, "": 60, "1e308": 60, "1e20": 60, "soon 5": 60}
        for n, (header, seconds) in enumerate(headers.items()):
            self.begin_with(id := f"{prefix}/{n}", "patient", {"after": header}, fails=["book"])
            self.assertEqual(self.pauses(id), [seconds], header)
        self.assertIn("'soon 5' names no time", workflow.show(self.client, id).error)
        at = time.time() + 24 * HOUR
        for n, date in enumerate([email.utils.formatdate(at, usegmt=True), time.asctime(time.gmtime(at))]):
            self.begin_with(id := f"{prefix}/date {n}", "patient", {"after": date}, fails=["book"])
            self.assertTrue(23.5 * HOUR < self.pauses(id)[0] <= 24 * HOUR, date)

    @story()
    def test_a_backoff_counts_only_its_own_pauses(self, id):
        self.begin_with(id, "patient", {"after": HOUR, "backoff": [HOUR, 100 * HOUR]}, fails=["book"])
        self.fail_once_more(id)
        self.fail_once_more(id, code=1)
        self.assertLessEqual(self.pauses(id)[-1], HOUR)

    @story()
    def test_an_inner_steps_failure_pauses_the_step_around_it(self, id):
        self.begin_with(id, "patient", {"inner": True, "outer": [HOUR, HOUR]}, status=500, fails=["book"] * 4)
        self.assertEqual(self.call(id, "patient")["calls"], [])
        status = workflow.show(self.client, id)
        self.assertEqual((status.state, status.step), ("waiting", "outer"))

    @story()
    def test_each_call_needs_a_place_under_its_limit(self, id):
        self.begin_with(id, "patient", {"after": 0, "limit": "dhl"})
        for number in range(1, 11):
            while workflow.show(self.client, id).limit != "dhl":
                self.assertEqual(self.call(id, "patient")["calls"], [])
            *_, note = (it for it in self.client.records(id) if it.id.startswith("workflow/suspend/"))
            place = {"admitted": note.seq, "places": 1, "call": number}
            self.assertEqual(self.call(id, "patient", fields=place, fails=["book"])["calls"], ["book"])

    @story()
    def test_an_undo_has_its_steps_backoff(self, id):
        self.begin_with(id, "patient", {"backoff": [HOUR, HOUR], "undone": True})
        workflow.cancel(self.client, id)
        self.assertEqual(self.call(id, "patient", fails=["book"])["calls"], ["book"])
        self.assertEqual(len(self.pauses(id)), 1)

    @story()
    def test_an_inner_step_gets_none(self, id):
        answer = self.begin_with(id, "patient", {"backoff": [1, 1], "inner": True}, status=500)
        self.assertIn("give a step a backoff", answer["text"])

    @story()
    def test_a_backoff_that_makes_no_sense_calls_nothing(self, id):
        answer = self.begin_with(id, "patient", {"backoff": [5, 1]}, status=500)
        self.assertEqual(answer["calls"], [])
        self.assertIn("the first pause and the longest", answer["text"])
