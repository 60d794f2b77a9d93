"""A step with a limit is called only in a call that has a place for it."""

import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor, wait

from metalog import workflow
from step_keys import step_key
from watching import PATIENCE_S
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
        self.assertEqual(json.loads(finish()["text"]), {"call": 7, "outcome": "done"})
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
