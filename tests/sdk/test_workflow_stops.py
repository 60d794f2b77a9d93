"""What a cancel ends beyond marked operations: first steps, all with `stop_steps`, and code that fails."""

from metalog import workflow
from workflow_stories import CONCURRENT, Stories, story

UNDONE = ["reserve", "charge", "look up", "undo charge", "undo reserve"]


class Stops(Stories):
    def cancel(self, id, **options):
        self.assertTrue(workflow.cancel(self.client, id, **options))

    def books_if_cancelled_first(self, id, name, input):
        workflow.start(self.client, id, input)
        self.cancel(id)
        self.call(id, name)
        return sorted(self.books(id))

    @story()
    def test_a_cancel_before_the_first_call_stops_it(self, prefix):
        self.assertEqual(self.books_if_cancelled_first(id := f"{prefix}/1", "billed", "bare"), [])
        self.assert_ends(id, "cancelled")
        self.assertEqual(self.books_if_cancelled_first(id := f"{prefix}/2", "billed", "returns"), [])
        self.assert_ends(id, result="stopped")

    @story()
    def test_no_handler_acts_on_a_first_step_that_was_stopped(self, prefix):
        for how in "refunds", "falls back", "checkpoint", "firm":
            self.assertEqual(self.books_if_cancelled_first(id := f"{prefix}/{how}", "billed", how), ["bill"])
            self.assert_ends(id, "cancelled")

    @story(*CONCURRENT)
    def test_first_steps_are_stopped_together_or_not_at_all(self, prefix):
        for cancellable, books in (True, []), (False, ["bill", "duty"]):
            id = f"{prefix}/{cancellable}"
            self.assertEqual(self.books_if_cancelled_first(id, "billed_twice", cancellable), books)
            self.assert_ends(id, "cancelled")

    @story()
    def test_the_log_decides_between_stopping_a_first_step_and_calling_it(self, prefix):
        for caller_wins in True, False:
            workflow.start(self.client, id := f"{prefix}/{caller_wins}", "bare")
            caller = self.stalled(id, "billed", "call/")
            self.cancel(id)
            stopper = self.stalled(id, "billed", "call/")
            for answer, gate in (caller, stopper) if caller_wins else (stopper, caller):
                gate.open()
                self.assertEqual(answer()["status"], 200)
            self.assert_ends(id, "cancelled")
            self.assertEqual(self.books(id), ["bill"] * caller_wins)

    @story()
    def test_stop_steps_ends_a_failing_step_and_spares_what_is_marked(self, id):
        self.begin_with(id, "unending", "step", status=500, fails=["track"])
        self.cancel(id)
        self.call(id, "unending", status=500, fails=["track"])
        status = workflow.show(self.client, id)
        self.assertEqual((status.cancelled, status.pending_steps), (True, ["track"]))
        self.cancel(id, stop_steps=True)
        self.cancel(id, stop_steps=True)
        self.call(id, "unending")
        self.assert_ends(id, "cancelled")
        self.assertEqual(self.books(id), ["charge", "apology", "undo charge"])
        self.assertFalse(workflow.cancel(self.client, id, stop_steps=True))

    @story()
    def test_stop_steps_ends_the_waits_that_follow_the_cancel(self, prefix):
        for signal_is_first in True, False:
            self.begin_with(id := f"{prefix}/{signal_is_first}", "unending", "wait")
            self.cancel(id)
            self.call(id, "unending")
            self.assertEqual(workflow.show(self.client, id).events, ["returned"])
            self.signal(id, "returned") if signal_is_first else None
            self.cancel(id, stop_steps=True)
            self.signal(id, "returned")
            self.call(id, "unending", status=500, fails=["apology"])
            self.call(id, "unending")
            self.assertEqual(self.assert_ends(id, "cancelled").untaken_count, 1)
            self.assertEqual(self.books(id), ["charge", "apology", "undo charge"])

    @story()
    def test_stop_steps_ends_a_loop_that_catches_every_error(self, id):
        self.begin_with(id, "unending", "catches all", status=500, fails=["track 0"])
        self.cancel(id, stop_steps=True)
        self.call(id, "unending")
        self.assertIn("has gone on to 'step/track 1001'", self.assert_ends(id, "cancelled").error)
        self.assertEqual(self.books(id), ["charge", "undo charge"])

    @story()
    def test_stop_steps_lets_no_checkpoint_take_the_undos_away(self, id):
        self.begin_with(id, "unending", "checkpoint")
        self.cancel(id, stop_steps=True)
        self.signal(id, "returned")
        self.call(id, "unending")
        self.assert_ends(id, "cancelled")
        self.assertEqual(self.books(id), ["charge", "undo charge"])

    @story()
    def test_a_cancel_undoes_a_workflow_whose_code_fails(self, prefix):
        causes = {"error": "'to'", "name": "twice", "set": "JSON"}
        causes |= {} if self.kind == "node" else {"no exception": "Timeout"}
        for how, cause in (causes | dict.fromkeys(("large", "signal", "checkpoint"), "the limit is")).items():
            with self.subTest(how):
                self.begin_with(id := f"{prefix}/{how}", "broken", how, status=500)
                self.assertEqual(self.books(id), ["reserve", "charge"])
                self.cancel(id, reason="unwanted")
                self.call(id, "broken")
                self.assertRegex(self.assert_ends(id, "cancelled").error, f"unwanted .*{cause}")
                self.assertEqual(self.books(id), UNDONE)
                self.assertEqual(len(self.ids(f"{id}/audit")), 1)

    @story()
    def test_a_workflow_whose_handler_fails_is_undone_and_counts_as_failed(self, id):
        self.begin_with(id, "broken", "handler")
        self.cancel(id)
        self.call(id, "broken")
        self.assert_ends(id, "failed")
        self.assertEqual(self.books(id), UNDONE)

    @story()
    def test_only_stop_steps_gives_up_a_function_that_has_gone_on_after_its_cancel(self, prefix):
        for how in "goes on", "next round":
            self.begin_with(id := f"{prefix}/{how}", "broken", how)
            self.cancel(id)
            self.assertIn("'to'", self.call(id, "broken", status=500)["text"])
            self.assertNotIn("undo charge", self.books(id))
            self.cancel(id, stop_steps=True)
            self.call(id, "broken")
            self.assert_ends(id, "cancelled")

    @story()
    def test_a_cancel_waits_for_code_that_reaches_each_step(self, prefix):
        for fails in [], ["charge"]:
            self.begin_with(id := f"{prefix}/{len(fails)}", "broken", "error", status=500, fails=fails)
            self.cancel(id, stop_steps=True)
            answer = self.call(id, "broken", status=500, code=2)
            self.assertRegex(answer["text"], "step/charge.*Its cancel waits.*sooner")
            self.assertEqual(answer["calls"], [])
            self.call(id, "broken")
            self.assert_ends(id, "cancelled")
            self.assertEqual(self.books(id)[-2:], ["undo charge", "undo reserve"])

    @story()
    def test_a_cancel_during_a_bad_deploy_waits_for_the_rollback_unless_it_stops_steps(self, prefix):
        for stops_steps in False, True:
            self.begin_with(id := f"{prefix}/{stops_steps}", "broken", "error", code=3)
            self.cancel(id)
            self.assertIn("got further", self.call(id, "broken", status=500)["text"])
            self.cancel(id, stop_steps=stops_steps)
            self.call(id, "broken", code=0 if stops_steps else 3)
            self.assert_ends(id, "cancelled")
            self.assertEqual(self.books(id), UNDONE[:2] + ["refund"] * (not stops_steps) + UNDONE[2:])

    @story()
    def test_undos_that_have_begun_are_finished_by_mended_code_and_no_worse(self, prefix):
        for undo in "undo charge", "undo reserve":
            self.begin_with(id := f"{prefix}/{undo}", "broken", "error", status=500)
            self.cancel(id)
            self.call(id, "broken", status=500, fails=[undo] * 4)
            self.assertEqual(self.call(id, "broken", status=500, code=2)["calls"], [])
            self.call(id, "broken", code=1)
            self.assert_ends(id, "cancelled")
            self.assertEqual(self.books(id), UNDONE)

    @story(*CONCURRENT)
    def test_the_steps_beside_failing_code_end_before_the_undos(self, id):
        holds = dict.fromkeys(("charge", "recall"), "gate/shut")
        self.begin_with(id, "broken_beside_steps", status=500, holds=holds)
        self.cancel(id)
        self.call(id, "broken_beside_steps")
        self.assert_ends(id, "cancelled")
        self.assertEqual(sorted(self.books(id)[:-1]), ["charge", "check", "recall"])
        self.assertEqual(self.books(id)[-1], "undo charge")
