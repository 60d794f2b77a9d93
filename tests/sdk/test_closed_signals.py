"""A workflow whose signals are closed takes each signal that it has accepted, and refuses the others."""

import json

from metalog import request, workflow
from workflow_stories import CONCURRENT, Stories, story


class ClosedSignals(Stories):
    def assert_refuses(self, id):
        self.assertFalse(workflow.signal(self.client, id, "deposit", 100))

    @story()
    def test_a_step_after_the_last_poll_lets_no_signal_in(self, id):
        workflow.start(self.client, id, [True, 0])
        self.signal(id, "deposit", 5)
        finish = self.held(id, "closing_till", "sum")
        self.assert_refuses(id)
        finish()
        self.assertEqual(self.assert_ends(id, result=5).untaken_count, 0)

    @story()
    def test_they_stay_closed_through_checkpoints_and_trims(self, prefix):
        for closes_itself in True, False:
            workflow.start(self.client, id := f"{prefix}/{closes_itself}", [closes_itself, 3])
            self.assertTrue(closes_itself or workflow.close_signals(self.client, id))
            self.call(id, "closing_till", status=500, fails=["round 0"])
            self.trim()
            self.assert_refuses(id)
            self.assertTrue(workflow.show(self.client, id).signals_closed)
            self.assertTrue(workflow.close_signals(self.client, id))
            self.call(id, "closing_till")
            self.assert_ends(id, result=0)
            self.assertFalse(workflow.close_signals(self.client, id))

    @story()
    def test_a_repeat_that_follows_a_checkpoint_tells_whether_they_are_closed(self, id):
        workflow.start(self.client, id, [False, 3])
        upto = self.client.tail()

        def attempt():
            return self.client.call(
                request.api("POST", "/v1/workflows/close-signals", {"id": id, "upto": upto})
            )

        self.assertTrue(attempt()["closed"])
        self.call(id, "closing_till", status=500, fails=["round 0"])
        self.assertTrue(attempt()["closed"])

    @story()
    def test_a_closing_keeps_out_the_sdks_whose_checkpoints_would_release_it(self, id):
        workflow.start(self.client, id, [False, 0])
        workflow.close_signals(self.client, id)
        note = json.loads(self.client.by_id(id, "workflow/closed").data)
        self.assertEqual(note, {"workflow_format": 7, "from_outside": True})
        self.call(id, "closing_till")
        self.assert_ends(id, result=0)

    @story()
    def test_its_own_signal_is_refused_too(self, id):
        self.begin_with(id, "closed_to_itself", False)
        self.assert_ends(id, result=False)

    @story(*CONCURRENT)
    def test_a_sleep_in_one_batch_with_its_own_signal_still_ends(self, id):
        self.begin_with(id, "closed_to_itself", True)
        self.assert_ends(id, result=False)

    @story()
    def test_a_restarts_copy_is_closed_from_its_beginning(self, id):
        self.begin_with(id, "closing_till", [True, 0], fails=["sum"])
        self.assert_refuses(copy := workflow.restart(self.client, id, force=True))
        self.call(copy, "closing_till")
        self.assert_ends(copy, result=0)

    @story("blocking")
    def test_copies_stay_closed_if_an_operator_has_closed_after_the_workflow(self, id):
        self.assertTrue(workflow.start(self.client, id))
        failure = '{"error": "declined", "step": "label", "in_step": false}'
        self.client.append(id, failure, id="step/label")
        self.client.append(id, '{"workflow_format": 7}', id="workflow/closed")
        self.client.append(id, '{"in_step": false}', id="step/$close signals 1")
        self.assertTrue(workflow.close_signals(self.client, id))
        for _ in range(2):
            self.client.append(id, failure, id="result", release="workflow")
            self.assert_refuses(id := workflow.restart(self.client, id, force=True))
            self.client.append(id, failure, id="step/label")
            self.client.append(id, '{"in_step": false}', id="step/$close signals 1")

    @story()
    def test_a_signal_between_the_last_poll_and_a_closing_from_outside_is_taken(self, id):
        workflow.start(self.client, id, [False, 0])
        answer, gate = self.stalled(id, "closing_till", "result")
        self.signal(id, "deposit", 5)
        self.assertTrue(workflow.close_signals(self.client, id))
        gate.open()
        answer()
        self.assert_ends(id, result=5)
