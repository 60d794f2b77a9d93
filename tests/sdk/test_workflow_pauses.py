"""How often a failing step is called: by default, with `backoff`, and after `RetryAfter`."""

import json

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
