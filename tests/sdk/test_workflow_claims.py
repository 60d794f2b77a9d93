"""What a run records before it calls a step, and what later runs make of that."""

from unittest import mock

from metalog import workflow
from step_keys import step_key
from test_conformance import Driver
from watching import eventually
from workflow_stories import CONCURRENT, Stories, story

IN_COMPANY, ALONE = {"alone": False}, {"alone": True}
IN_GROUP = ALONE | {"group": True}


class Claims(Stories):
    @story()
    def test_a_step_returns_only_what_is_recorded(self, id):
        workflow.start(self.client, id)
        slow, gate = self.stalled(id, "drawn", "step/draw", code=1)
        self.call(id, "drawn", code=2)
        gate.open()
        self.assertEqual(slow()["calls"], [])
        self.assertEqual(self.books(id), ["pay 2"])

    @story()
    def test_a_step_that_keeps_failing_stops_growing_its_history(self, id):
        workflow.start(self.client, id)
        for _ in range(12):
            self.call(id, "ship", status=500, fails=["charge"])
        self.assertEqual(len(self.ids(id)), 2 + 8 + 7)

    @story()
    def test_other_code_halts_at_a_claim_until_that_is_abandoned(self, id):
        workflow.start(self.client, id)
        finish = self.held(id, "ship", "charge")
        self.assertIn("has begun 'step/charge'", self.call(id, "echo", status=500)["text"])
        claim = self.client.latest(id)
        self.client.append(id, "{}", id=claim.id.replace("call/", "called/"))
        self.assertIn("has begun 'step/charge'", self.call(id, "echo", status=500)["text"])
        self.client.append(id, f'{{"upto": {claim.seq}}}', id=f"abandon/{claim.seq}")
        self.call(id, "echo")
        self.assert_ends(id)
        finish()

    @story()
    def test_a_closed_claim_of_an_earlier_release_halts_nothing(self, id):
        workflow.start(self.client, id)
        self.client.append(id, '{"step": "step/fee", "run": "a"}', id=f"call/{0:016}/1")
        self.client.append(id, "{}", id=f"called/{0:016}/1")
        self.call(id, "echo")

    @story()
    def test_an_undo_behind_the_shared_claim_waits_for_a_whole_timeout(self, id):
        workflow.start(self.client, id)
        for _ in range(9):
            self.call(id, "counted", status=500, fails=["charge"], fields={"timeout_ms": 1})
        record = self.client.append(id, '{"error": "in use", "in_step": false}', id="step/charge")
        self.assertEqual(self.call(id, "counted")["calls"], [])
        refused_at = self.client.read(id, after=record.seq - 1).records[0].time
        self.assertGreaterEqual(workflow.show(self.client, id).until, refused_at + 600_000)

    @story()
    def test_the_last_attempt_is_awaited_until_its_timeout(self, id):
        workflow.start(self.client, id, 1)
        finish = self.held(id, "counted", "charge")
        timeout = self.client.latest(id).time + 600_000
        self.assertEqual(self.call(id, "counted")["calls"], [])
        self.assertEqual(workflow.show(self.client, id).until, timeout)
        workflow.cancel(self.client, id)
        self.assertEqual(self.call(id, "counted")["calls"], [])
        finish()
        self.assert_ends(id, result="charge")

    @story()
    def test_calls_that_hang_use_up_the_attempts_and_are_undone_once_they_end(self, id):
        workflow.start(self.client, id, 3)
        self.call(id, "counted", status=500, fails=["charge"])
        hung = [self.held(id, "counted", "charge", fields={"timeout_ms": 1}) for _ in range(2)]
        self.assertIn("still running in this process", self.call(id, "counted", status=500)["text"])
        for finish in hung:
            finish()
        self.call(id, "counted")
        self.assertEqual(self.books(id), ["charge", "undo charge in doubt"])
        self.assertIn("attempts (3): its run crashed or timed out", self.assert_ends(id, "failed").error)
        self.assertIn(b'"step":"charge"', self.client.latest(id).data)

    @story()
    def test_a_step_whose_calls_were_lost_waits_to_be_called_alone(self, prefix):
        for attempts, lost in (None, 2), (9, 2), (2, 1):
            workflow.start(self.client, id := f"{prefix}/{attempts}", attempts)
            hung = [self.held(id, "counted", "charge", fields=IN_COMPANY) for _ in range(lost)]
            before = self.ids(id)
            self.call(id, "counted", status=409, fields=IN_COMPANY)
            self.assertEqual(self.ids(id), before)
            if attempts == 2:
                self.call(id, "counted", status=409, fields=IN_GROUP)
            self.call(id, "counted", fields=ALONE if attempts == 2 else IN_GROUP)
            self.assert_ends(id, result="charge")
            for finish in hung:
                finish()

    @story()
    def test_a_last_attempt_need_not_wait_where_calls_share_no_process(self, prefix):
        for platform, status in ("on-demand", 200), ("lambda-managed-instances", 409):
            workflow.start(self.client, id := f"{prefix}/{status}", 2)
            finish = self.held(id, "counted", "charge", fields=IN_COMPANY)
            self.addCleanup((driver := Driver(self.kind, {"AWS_LAMBDA_INITIALIZATION_TYPE": platform})).close)
            with mock.patch.dict(self.drivers, {self.kind: driver}):
                self.call(id, "counted", status=status, fields=IN_COMPANY)
            finish()

    @story(*CONCURRENT)
    def test_a_siblings_failure_costs_a_step_no_attempt(self, id):
        workflow.start(self.client, id)
        finish = self.held(id, "counted_beside_a_label", "charge", fails=["label"])
        eventually("the label is given up", lambda: self.ids(id)[-1].startswith("called/"))
        self.assertEqual(finish()["status"], 500)
        self.assertEqual(self.call(id, "counted_beside_a_label")["calls"], ["label"])
        self.assert_ends(id)

    @story()
    def test_a_starts_key_reaches_later_rounds_and_children(self, id):
        def keys_with(key):
            workflow.start(self.client, id, "first", key=key)
            self.call(id, "keyed")
            self.call(f"{id}/child", "keyed")
            self.call(id, "keyed")
            keys = workflow.result(self.client, id, timeout=0)
            self.trim(forget=True)
            return keys

        plain, one, other = map(keys_with, (None, "a", "b"))
        self.assertEqual(
            plain, [step_key(self.client, id, "1/step/key"), step_key(self.client, f"{id}/child", "step/key")]
        )
        self.assertEqual(one[0], step_key(self.client, id, "1/step/key", "a"))
        self.assertEqual(len({*plain, *one, *other}), 6)
        self.assertEqual(keys_with("a"), one)

    @story()
    def test_a_run_that_loses_a_race_with_other_codes_claim_records_nothing(self, prefix):
        for name, record in ("drawn", "call/"), ("echo", "result"), ("twice_round", "checkpoint"):
            workflow.start(self.client, id := f"{prefix}/{name}", 0)
            loser, gate = self.stalled(id, name, record)
            finish = self.held(id, "ship", "charge")
            before = self.ids(id)
            gate.open()
            self.assertEqual((loser()["status"], self.ids(id)), (500, before))
            self.assertEqual(finish()["status"], 200)

    @story()
    def test_nor_does_it_if_a_signal_has_overtaken_its_first_try(self, id):
        workflow.start(self.client, id)
        loser, first, second = self.stalled(id, "drawn", "call/", "call/")
        self.signal(id, "other")
        first.open()
        second.await_run()
        finish = self.held(id, "ship", "charge")
        second.open()
        self.assertEqual((loser()["status"], finish()["status"]), (500, 200))

    @story()
    def test_a_slow_twin_starts_no_child_after_the_cancels_handler(self, id):
        workflow.start(self.client, id)
        slow, gate = self.stalled(id, "guardian", "workflow/start")
        workflow.cancel(self.client, id)
        self.assertEqual(self.call(id, "guardian")["calls"], ["stop the child"])
        before = self.ids(f"{id}/child")
        gate.open()
        slow()
        self.assertEqual(self.ids(f"{id}/child"), before)

    @story()
    def test_of_two_codes_that_stop_different_steps_only_one_records_that(self, id):
        workflow.start(self.client, id)
        workflow.cancel(self.client, id)
        winner, stop, end = self.stalled(id, "undone", self.outcome, "result")
        loser, gate = self.stalled(id, "counted", self.outcome)
        stop.open()
        end.await_run()
        gate.open()
        self.assertEqual(loser()["status"], 500)
        end.open()
        self.assertEqual(winner()["status"], 200)
        self.assert_ends(id, "cancelled")
