"""A step with a limit is called only in a call that has a place for it."""

import itertools
import json
import time
import unittest
from concurrent.futures import ThreadPoolExecutor, wait

from metalog import workflow
from shop import Shop
from step_keys import step_key
from watching import PATIENCE_S, eventually
from workflow_stories import CONCURRENT, Gate, Stories, story


class Limits(Stories):
    def setUp(self):
        super().setUp()
        self.time = int(time.time() * 1000)

    def wanted(self, id):
        note = json.loads(self.client.latest(id).data)
        return note.get("limit"), note.get("places")

    def places(self, id, count=1):
        return {"admitted": self.client.latest(id).seq, "places": count, "time": self.time}

    @story()
    def test_a_place_is_for_one_call_under_one_limit(self, id):
        self.assertEqual(self.begin_with(id, "two_limits")["calls"], [])
        self.assertEqual(workflow.show(self.client, id).limit, "dhl")
        place = self.places(id)
        self.assertEqual(self.call(id, "two_limits", 500, fields=place, fails=["first"])["calls"], ["first"])
        self.assertEqual(self.call(id, "two_limits", fields=place)["calls"], ["first"])
        self.assertEqual(self.wanted(id), ("ups", 1))
        self.assertEqual(self.call(id, "two_limits", fields=place)["calls"], [])
        self.assertEqual(self.call(id, "two_limits", fields=self.places(id))["calls"], ["second"])
        self.assertEqual(self.call(id, "two_limits")["calls"], ["third"])
        self.assert_ends(id)

    def revoke(self, id):
        last = self.client.latest(id).seq
        self.client.append(id, json.dumps({"before": self.time + 1}), id=f"revoked/{last}", if_last=last)

    @story()
    def test_a_revoked_place_is_not_used_and_a_later_call_keeps_its_own(self, id):
        self.begin_with(id, "two_limits")
        place = self.places(id)
        self.revoke(id)
        self.assertEqual(self.call(id, "two_limits", fields=place)["calls"], [])
        self.assertEqual(self.wanted(id), ("dhl", 1))
        self.assertEqual(self.call(id, "two_limits", fields=self.places(id))["calls"], ["first"])
        place = self.places(id) | {"time": self.time + 1}
        self.revoke(id)
        self.assertEqual(self.call(id, "two_limits", fields=place)["calls"], ["second"])

    @story()
    def test_a_claim_that_a_revocation_overtakes_is_dropped(self, id):
        self.begin_with(id, "two_limits")
        answer, gate = self.stalled(id, "two_limits", "call/", fields=self.places(id))
        self.revoke(id)
        gate.open()
        self.assertEqual(answer()["calls"], [])
        self.assertEqual(self.wanted(id), ("dhl", 1))
        self.assertEqual([it for it in self.ids(id) if it.startswith("call/")], [])

    @story(*CONCURRENT)
    def test_branches_share_the_places_of_a_call(self, id):
        self.assertEqual(self.begin_with(id, "limited_branches")["calls"], ["free"])
        for wanted, given in (3, 2), (1, 1):
            self.assertEqual(self.wanted(id), ("dhl", wanted))
            self.assertEqual(
                len(self.call(id, "limited_branches", fields=self.places(id, given))["calls"]), given
            )
        self.assert_ends(id)

    @story("asyncio", "node")
    def test_the_answer_waits_for_a_dropped_call_and_the_result_does_not(self, id):
        self.check_answer_waits(id, None)

    @story("asyncio")
    def test_the_answer_waits_for_a_dropped_call_in_an_executor_of_its_own(self, id):
        self.check_answer_waits(id, "own executor")

    def check_answer_waits(self, id, input):
        self.begin_with(id, "limited_race", input)
        gate = Gate(self.client)
        place = self.places(id) | {"call": 7}
        call = self.begin_call(id, "limited_race", fields=place, holds={"label": gate.tag})
        gate.await_run()
        self.signal(id, "stop")
        workflow.result(self.client, id, timeout=PATIENCE_S)
        with ThreadPoolExecutor() as threads:
            answered_early, _ = wait([answer := threads.submit(call)], timeout=0.5)
            freed_early = "freed/7" in self.ids(id)
            gate.open()
        self.assertEqual((answered_early, freed_early, answer.result()["status"]), (set(), False, 200))
        self.assertEqual(self.ids(id)[-1], "freed/7")

    @story()
    def test_a_claim_names_its_call_and_a_repeat_of_that_call_makes_no_run(self, id):
        self.begin_with(id, "two_limits")
        place = self.places(id) | {"call": 7, "report": 1}
        finish = self.held(id, "two_limits", "first", fields=place)
        self.assertEqual(json.loads(self.client.latest(id).data)["place"], 7)
        self.assertEqual(self.call(id, "two_limits", 508, fields=place)["calls"], [])
        self.assertEqual(
            json.loads(finish()["text"]),
            {
                "call": 7,
                "outcome": "done",
                "limits": [{"limit": "dhl", "steps": 1}, {"limit": "ups", "steps": 1}],
            },
        )
        self.assertNotIn("freed/7", self.ids(id))

    @story()
    def test_a_repeat_that_loses_the_claim_takes_no_place_and_does_not_suspend(self, id):
        self.begin_with(id, "two_limits")
        answer, gate = self.stalled(id, "two_limits", "call/", fields=self.places(id) | {"call": 7})
        claim = json.dumps({"step": "step/first", "run": "other", "place": 7})
        self.client.append(id, claim, id=(last := f"call/{step_key(self.client, id, 'step/first')[:16]}/1"))
        gate.open()
        given = answer()
        self.assertEqual((given["status"], given["calls"], self.ids(id)[-1]), (508, [], last))

    @story()
    def test_a_failure_frees_the_places_only_if_its_claim_shuts_a_copy_of_the_call_out(self, id):
        self.begin_with(id, "two_limits")
        self.call(id, "two_limits", fields=self.places(id))
        place = self.places(id) | {"call": 7, "report": 1}
        unclaimed = json.loads(self.call(id, "refunds", fields=place)["text"])
        claimed = json.loads(self.call(id, "two_limits", fields=place, fails=["second"] * 4)["text"])
        self.assertEqual((unclaimed["outcome"], unclaimed.get("busy")), ("failed", True))
        self.assertEqual((claimed["outcome"], claimed.get("busy")), ("failed", None))

    @story()
    def test_under_the_shared_claim_only_one_copy_of_a_call_takes_its_place(self, id):
        self.begin_with(id, "two_limits")
        place = self.places(id)
        for number in range(8):
            self.call(id, "two_limits", 500, fields=place | {"call": number + 1}, fails=["first"])
        finish = self.held(id, "two_limits", "first", fields=place | {"call": 9})
        self.assertEqual(self.call(id, "two_limits", 508, fields=place | {"call": 9})["calls"], [])
        self.assertEqual(finish()["calls"], ["first"])

    @story()
    def test_a_claim_keeps_its_condition_however_many_signals_overtake_it(self, id):
        self.begin_with(id, "two_limits")
        answer, *gates = self.stalled(id, "two_limits", *["call/"] * 5, fields=self.places(id))
        for gate, next in itertools.pairwise(gates):
            self.signal(id, "noise")
            gate.open()
            next.await_run()
        self.revoke(id)
        gates[-1].open()
        self.assertEqual(answer()["calls"], [])

    @story()
    def test_a_claim_that_a_twins_suspension_overtakes_is_dropped(self, id):
        self.begin_with(id, "two_limits")
        answer, gate = self.stalled(id, "two_limits", "call/", fields=self.places(id) | {"call": 7})
        self.call(id, "two_limits", fields={"call": 7})
        gate.open()
        self.assertEqual((answer()["calls"], self.wanted(id)), ([], ("dhl", 1)))

    @story()
    def test_a_cancel_needs_no_place(self, id):
        self.begin_with(id, "two_limits")
        self.call(id, "two_limits", fields=self.places(id))
        workflow.cancel(self.client, id)
        self.assertEqual(self.call(id, "two_limits")["calls"], [])
        self.assert_ends(id, "cancelled")


class Loans(Stories):
    def lend(self, id, input=None, steps=9):
        workflow.start(self.client, id, input)
        loans = [{"limit": "dhl", "steps": steps}]
        last = self.client.latest(id)
        terms = {"loans": loans, "lent_at": last.seq, "lent_until": last.time + 600_000}
        return {"call": 7, "report": True, **terms}

    def assert_gives(self, answer, calls, is_repaid):
        self.assertEqual((answer["calls"], "repaid" in json.loads(answer["text"])), (calls, is_repaid))

    @story()
    def test_steps_use_one_in_turn_for_as_long_as_it_lasts(self, id):
        answer = self.call(id, "three_labels", fields=self.lend(id, steps=2))
        self.assert_gives(answer, ["first", "second"], is_repaid=True)
        self.assertEqual(json.loads(answer["text"])["limits"], [{"limit": "dhl", "steps": 3}])
        self.assertEqual(workflow.show(self.client, id).limit, "dhl")

    @story()
    def test_a_run_goes_on_from_its_place_to_its_loan_of_that_limit_alone(self, id):
        for name, calls in ("three_labels", ["first", "second", "third"]), ("two_limits", ["first"]):
            self.begin_with(own := f"{id}/{name}", name)
            fields = self.lend(own) | {"admitted": self.client.latest(own).seq, "places": 1}
            self.assert_gives(self.call(own, name, fields=fields), calls, is_repaid=True)

    def lend_late(self, id, input=None):
        """The call seems fresh to its handler, and only the log knows that the loan has expired."""
        fields, until = self.lend(id, input), self.client.latest(id).time
        self.await_log_time(until)
        return fields | {"time": until - 600_000, "lent_until": until}

    def await_log_time(self, until):
        def has_passed():
            self.client.append("filler", "")
            return self.client.latest("filler").time > until

        eventually("the loan expires", has_passed)

    def admit(self, id):
        self.assertEqual(workflow.show(self.client, id).limit, "dhl")
        return {"call": 8, "admitted": self.client.latest(id).seq, "places": 1}

    @story()
    def test_a_run_claims_nothing_under_it_shortly_before_its_end(self, id):
        fields = self.lend(id)
        fields["time"] = fields["lent_until"] - 900
        self.assert_gives(self.call(id, "three_labels", fields=fields), [], is_repaid=True)
        self.assertFalse([it for it in self.client.records(id) if it.id.startswith("call/")])

    @story()
    def test_a_late_call_calls_nothing_under_it_and_asks_for_a_place(self, id):
        self.assert_gives(self.call(id, "three_labels", fields=self.lend_late(id)), [], is_repaid=True)
        self.assertEqual(self.call(id, "three_labels", fields=self.admit(id))["calls"], ["first"])

    @story()
    def test_a_late_call_with_a_place_uses_only_that(self, id):
        self.begin_with(id, "three_labels")
        fields = self.lend_late(id) | self.admit(id)
        self.assert_gives(self.call(id, "three_labels", fields=fields), ["first"], is_repaid=True)
        self.assertEqual(
            self.call(id, "three_labels", fields=self.admit(id) | {"call": 9})["calls"], ["second"]
        )

    @story()
    def test_a_late_claim_uses_up_no_attempt(self, id):
        fields = self.lend_late(id, {"limit": "dhl", "attempts": 1})
        self.assert_gives(self.call(id, "patient", fields=fields), [], is_repaid=True)
        self.assertEqual(self.call(id, "patient", fields=self.admit(id))["calls"], ["book"])
        self.assertEqual(workflow.show(self.client, id).state, "completed")

    @story()
    def test_a_claim_that_is_held_up_past_its_end_calls_nothing(self, id):
        fields = self.lend_late(id)
        fields["lent_until"] += 500
        answer, gate = self.stalled(id, "three_labels", "call/", fields=fields)
        self.await_log_time(fields["lent_until"])
        gate.open()
        self.assert_gives(answer(), [], is_repaid=True)

    @story()
    def test_a_record_from_after_its_end_saves_the_claim(self, id):
        fields = self.lend_late(id)
        self.signal(id, "noise")
        self.assert_gives(self.call(id, "three_labels", fields=fields), [], is_repaid=True)
        self.assertFalse([it for it in self.client.records(id) if it.id.startswith("call/")])

    @story()
    def test_a_recorded_failure_ends_it(self, id):
        fields = self.lend(id)
        self.client.append(id, '{"error":"no answer","attempt":1}', id="workflow/failure/1")
        self.assert_gives(self.call(id, "three_labels", fields=fields), [], is_repaid=True)

    @story()
    def test_a_failed_step_is_not_retried_under_it(self, id):
        answer = self.call(id, "three_labels", fields=self.lend(id), fails=["first"])
        self.assert_gives(answer, ["first"], is_repaid=True)

    @story()
    def test_a_run_that_fails_before_its_claim_leaves_it_to_a_copy(self, id):
        fields = self.lend(id)
        self.client.append(id, '{"in_step":false}', id="step/of other code")
        self.assert_gives(self.call(id, "three_labels", fields=fields), [], is_repaid=False)

    @story(*CONCURRENT)
    def test_branches_ask_for_places_and_do_not_take_turns(self, id):
        self.assert_gives(self.call(id, "limited_branches", fields=self.lend(id)), ["free"], is_repaid=True)
        self.assertEqual(json.loads(self.client.latest(id).data)["places"], 3)

    @story("node", "asyncio")
    def test_a_dropped_call_keeps_it(self, id):
        gate = Gate(self.client)
        call = self.begin_call(id, "limited_race", fields=self.lend(id), holds={"label": gate.tag})
        gate.await_run()
        self.signal(id, "stop")
        self.assert_gives(call(), ["label"], is_repaid=False)
        gate.open()

    @story()
    def test_a_copy_of_the_call_neither_uses_nor_repays_it(self, id):
        finish = self.held(id, "three_labels", "first", fields=(fields := self.lend(id)))
        self.assert_gives(self.call(id, "three_labels", fields=fields), [], is_repaid=False)
        self.assert_gives(finish(), ["first"], is_repaid=True)

    @story()
    def test_a_copy_that_loses_the_claim_drops_its_own(self, id):
        answer, gate = self.stalled(id, "three_labels", "call/", fields=self.lend(id))
        claim = json.dumps({"step": "step/first", "run": "other", "loan": 7})
        self.client.append(id, claim, id=f"call/{step_key(self.client, id, 'step/first')[:16]}/1")
        gate.open()
        self.assert_gives(answer(), [], is_repaid=False)

    @story()
    def test_a_claim_never_follows_a_suspension_however_many_signals_overtake_it(self, id):
        answer, *gates = self.stalled(id, "three_labels", *["call/"] * 5, fields=self.lend(id))
        for gate, next in itertools.pairwise(gates):
            self.signal(id, "noise")
            gate.open()
            next.await_run()
        self.client.append(id, "{}", id="workflow/suspend/0")
        gates[-1].open()
        self.assert_gives(answer(), [], is_repaid=True)

    @story()
    def test_it_outlasts_its_runs_checkpoint_and_a_late_copy_has_none(self, id):
        fields = self.lend(id, "round", steps=4)
        self.assertEqual(len(self.call(id, "three_labels", fields=fields)["calls"]), 4)
        self.assert_gives(self.call(id, "three_labels", fields=fields), [], is_repaid=False)

    @story()
    def test_it_is_not_for_a_later_workflow_with_that_id(self, id):
        earlier = self.client.append("filler", "").seq
        fields = self.lend(id) | {"lent_at": earlier}
        self.assert_gives(self.call(id, "three_labels", fields=fields), [], is_repaid=False)


class OnACluster(unittest.TestCase):
    def test_a_limit_that_is_far_from_full_soon_costs_no_suspension(self):
        shop, numbers = self.enterContext(Shop()), itertools.count()
        workflow.set_limit(shop.client, "shop/", "dhl", concurrency=100, per_second=10_000)

        def goes_through():
            workflow.start(shop.client, id := f"shop/limited/{next(numbers)}")
            workflow.result(shop.client, id, timeout=PATIENCE_S)
            self.assertEqual(shop.books(id), ["label", "pickup"])
            return not any(it.id.startswith("workflow/suspend/") for it in shop.client.records(id))

        for release in 1, 2:
            shop.deploy("shop/limited/", release)
            eventually("a workflow needs one call", goes_through)
