"""`check` names the workflows that new code does not fit, `replaying` what has run, and traces go on."""

from metalog import workflow
from workflow_stories import Stories, story

TRACE = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"


class Checks(Stories):
    def begin_some(self, prefix):
        """Gives the IDs of those that have got somewhere."""
        self.begin_with(waiting := f"{prefix}/waiting", "rewritten", {})
        self.begin_with(in_round := f"{prefix}/in round", "rewritten", {"rounds": 2})
        self.begin_with(failing := f"{prefix}/failing", "rewritten", {}, status=500, fails=["reserve"])
        workflow.start(self.client, f"{prefix}/new", {})
        self.signal(f"{prefix}/ended", "paid")
        self.begin_with(f"{prefix}/ended", "rewritten", {})
        return waiting, in_round, failing

    @story()
    def test_it_names_those_that_a_change_would_stop_or_strand(self, prefix):
        waiting, in_round, failing = self.begin_some(prefix)
        self.assertEqual(self.misfits(prefix, "rewritten"), {})
        self.assertEqual(self.misfits(prefix, "rewritten", code="changes the rest"), {})
        renamed = self.misfits(prefix, "rewritten", code="renames")
        self.assertCountEqual(renamed, [waiting, in_round, failing])
        self.assertRegex(renamed[waiting], "HistoryMismatch.*step/reserve")
        stranded = self.misfits(prefix, "rewritten", code="waits otherwise")
        self.assertCountEqual(stranded, [waiting, in_round])
        self.assertIn("has waited for 'paid'", stranded[waiting])
        self.assertEqual(len(self.misfits(prefix, "rewritten", code="crashes")), 4)

    @story()
    def test_it_neither_takes_a_signal_nor_acts_on_a_cancel(self, prefix):
        waiting, in_round, _ = self.begin_some(prefix)
        self.signal(waiting, "paid")
        for id in in_round, f"{prefix}/new":
            workflow.cancel(self.client, id)
        self.assertEqual(self.misfits(prefix, "rewritten"), {})
        self.assertEqual(len(self.misfits(prefix, "rewritten", code="crashes")), 4)

    @story()
    def test_a_change_under_a_patch_fits_and_is_not_recorded(self, id):
        self.begin_with(id, "labels", False, code=0)
        self.assertEqual(self.misfits(id, "labels", code=1), {})

    @story()
    def test_a_child_and_a_checkpoint_keep_the_trace(self, id):
        for name, input in ("parent", f"{id}/child"), ("rounds", [[], ["go"]]):
            workflow.start(self.client, f"{id}/{name}", input, traceparent=TRACE)
            self.call(f"{id}/{name}", name)
        for tag, record in (f"{id}/child", "workflow/start"), (f"{id}/rounds", "checkpoint"):
            (data,) = (it.data for it in self.client.records(tag) if it.id.endswith(record))
            self.assertIn(TRACE.encode(), data)
        self.assertRaises(ValueError, workflow.start, self.client, id, traceparent=TRACE.upper())

    @story()
    def test_a_line_is_logged_once_however_often_it_is_replayed(self, id):
        self.assertEqual(self.begin_with(id, "chatty")["calls"], ["begun", "in the step", "after the step"])
        self.assertEqual(self.call(id, "chatty")["calls"], [])
        self.assertEqual(self.misfits(id, "chatty"), {})
        self.signal(id, "go")
        self.assertEqual(self.call(id, "chatty", 500, fails=["second"])["calls"], ["woken", "second"])
        self.assertEqual(self.call(id, "chatty")["calls"], ["second", "ended"])
