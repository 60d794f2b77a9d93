"""A workflow that only the patched code has run has the patch, whatever else lands behind a sleep's end."""

from metalog import workflow
from watching import eventually
from workflow_stories import CONCURRENT, Stories, story


class Patches(Stories):
    def start_of_the_sleep(self, id):
        return next(it for it in self.client.records(id) if it.id == "sleep/pace")

    def log_time(self):
        self.client.append("clock", "")
        return self.client.latest("clock").time

    @story(*CONCURRENT)
    def test_a_sleep_runs_out_while_a_suspension_is_on_its_way(self, id):
        workflow.start(self.client, id)
        answer, gate = self.stalled(id, "patched_in_both_branches", "workflow/suspend/")
        due = self.start_of_the_sleep(id).time + 1000
        eventually("the sleep has run out", lambda: self.log_time() > due)
        gate.open()
        answer()
        self.signal(id, "scan")
        self.call(id, "patched_in_both_branches")
        self.assertCountEqual(self.books(id), ["first", "new label"])
        self.assert_ends(id)

    @story(*CONCURRENT)
    def test_a_twin_in_the_other_language_has_counted_its_waits_at_another_operation(self, id):
        name, twin = "patched_in_either_order", self.kind
        workflow.start(self.client, id, twin == "node")
        answer, counts, claim = self.stalled(id, name, "waits/", "call/")
        self.client.append(id, "{}", id=f"alarm/{self.start_of_the_sleep(id).seq}")
        counts.open()
        claim.await_run()
        self.kind = next(it for it in CONCURRENT if it != twin)
        self.call(id, name)
        claim.open()
        answer()
        self.assertEqual(self.books(id), ["new label"])
        self.assert_ends(id)
