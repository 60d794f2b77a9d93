"""Loops of plain steps that ask whether they are cancelled."""

from metalog import workflow
from workflow_stories import Stories, story


class AskingLoops(Stories):
    def cancelled(self, id, then, every=120, **options):
        workflow.start(self.client, id, {"then": then, "made": 0, "every": every})
        workflow.cancel(self.client, id)
        self.call(id, "asking", **options)

    @story()
    def test_a_loop_that_would_end_is_told(self, prefix):
        for every in 120, 40:
            self.cancelled(id := f"{prefix}/{every}", "return", every)
            self.assert_ends(id, result=99)

    @story()
    def test_every_run_tells_it_at_the_same_step(self, id):
        self.cancelled(id, "fail", status=500, fails=["undo reserve"] * 4)
        self.call(id, "asking")
        self.assertEqual(self.books(id), ["reserve", "undo reserve"])
        self.assertEqual(len(self.assert_ends(id, "failed").steps), 102)

    @story()
    def test_one_that_would_go_on_is_not(self, prefix):
        for then in "refund", "checkpoint":
            self.cancelled(id := f"{prefix}/{then}", then)
            self.assert_ends(id, result="all")
            self.assertEqual(self.books(id), [])
