"""A run that outlives a trim, a forgetting or an erasure does no harm, and steady signals stop no run."""

from metalog import workflow
from workflow_stories import Stories, story


class OldRuns(Stories):
    def order_with_a_frozen_run(self, id, other, starts):
        """A later run gets to the review. Gives a function that lets the frozen one finish."""
        self.begin_with(id, "order", {"id": other, "starts": starts})
        self.signal(id, "paid")
        answer, gate = self.stalled(id, "order", "workflow/start" if starts else "signal/")
        self.call(id, "order")
        return lambda: gate.open() or answer()

    @story()
    def test_it_starts_no_forgotten_child_again(self, id):
        thaw = self.order_with_a_frozen_run(id, child := f"{id}/child", starts=True)
        self.call(child, "echo")
        self.trim(forget=True)
        self.assertEqual(thaw()["status"], 200)
        self.assertEqual((self.ids(id).count("workflow/start"), self.books(id)), (2, []))

    @story()
    def test_it_signals_no_later_workflow_of_that_id(self, id):
        workflow.start(self.client, till := f"{id}/till", 0)
        thaw = self.order_with_a_frozen_run(id, till, starts=False)
        self.call(till, "echo")
        self.trim(forget=True)
        self.assertTrue(workflow.start(self.client, till, 0))
        self.assertEqual(thaw()["status"], 200)
        self.assertEqual(workflow.show(self.client, till).untaken_count, 0)
        self.assertEqual(sum(it.tag == till for it in self.client.records(id)), 1)

    @story()
    def test_it_agrees_on_a_signal_whose_receiver_was_erased(self, prefix):
        for is_trimmed in (False, True):
            id, carrier = f"{prefix}/{is_trimmed}", f"{prefix}/{is_trimmed}/carrier"
            thaw = self.order_with_a_frozen_run(id, carrier, starts=False)
            self.client.erase(carrier)
            if is_trimmed:
                self.client.release(carrier)
                self.trim()
            self.assertEqual(thaw()["status"], 200)
            self.assertEqual(self.books(id), [])

    def check_next_workflow(self, id, end, thaw):
        end()
        self.trim(forget=True)
        self.begin_with(id, "labelled", "Lima")
        thaw()
        self.signal(id, "packed")
        self.call(id, "labelled")
        self.assert_ends(id, result="label for Lima")

    @story()
    def test_it_writes_no_step_into_the_next_workflow(self, prefix):
        """The first workflow may have ended without that step."""
        ends = {
            "twin": lambda: self.call(id, "labelled"),
            "forced": lambda: self.client.append(id, '{"error": "forced"}', id="result", release="workflow"),
        }
        for name, end in ends.items():
            workflow.start(self.client, id := f"{prefix}/{name}", "Oslo")
            self.signal(id, "packed")
            answer, first, second = self.stalled(id, "labelled", "step/label", "step/label")
            self.signal(id, "scan")  # So the step goes again, without a condition.
            first.open()
            second.await_run()
            self.check_next_workflow(id, end, lambda answer=answer, gate=second: gate.open() or answer())

    @story()
    def test_its_failed_attempt_doesnt_count_against_the_next_workflow(self, id):
        workflow.start(self.client, id, "Oslo")
        self.signal(id, "packed")
        thaw = self.held(id, "labelled", "label for Oslo", fails=["label for Oslo"])
        self.check_next_workflow(id, lambda: self.call(id, "labelled"), thaw)

    @story()
    def test_it_writes_nothing_into_the_next_workflow_if_its_own_is_unheld(self, prefix):
        for id in (f"{prefix}/step", f"{prefix}/attempt"):
            self.client.append(id, '{"value": "Oslo", "workflow_format": 2, "hold": false}', id="input")
            self.signal(id, "packed")
            if id.endswith("step"):
                answer, first, gate = self.stalled(id, "labelled", "step/label", "step/label")
                self.signal(id, "other")
                first.open()
                gate.await_run()
            else:
                answer, gate = self.stalled(id, "labelled", "called/", fails=["label for Oslo"])
            self.trim(forget=True)
            self.begin_with(id, "labelled", "Lima")
            before = self.ids(id)
            gate.open()
            answer()
            self.assertEqual(self.ids(id), before)

    def checkpoint_amid_signals(self, id):
        """A deposit comes before each try. The last one is left at its gate."""
        workflow.start(self.client, id, {"every": 1})
        self.signal(id, "deposit", 1)
        answer, *gates = self.stalled(id, "account", *["checkpoint"] * 5)
        for gate in gates:
            gate.await_run()
            self.signal(id, "deposit" if gate is gates[-1] else "other", 10)
            if gate is not gates[-1]:
                gate.open()
        return lambda: gate.open() or answer()

    @story()
    def test_steady_signals_dont_keep_a_checkpoint_out(self, id):
        self.checkpoint_amid_signals(id)()
        self.assertEqual(
            self.ids(id)[8:11], ["workflow/round/1", f"inbox/{self.seq_of(id, 6)}", "checkpoint"]
        )
        self.trim()
        self.signal(id, "deposit", 0)
        self.call(id, "account")
        self.assertEqual(self.assert_ends(id, result=11).untaken_count, 4)

    def seq_of(self, id, index):
        return self.records(id)[index].seq

    @story()
    def test_a_late_checkpoint_rolls_nothing_back_and_revives_nothing(self, prefix):
        thaw = self.checkpoint_amid_signals(id := f"{prefix}/overtaken")
        for _ in range(4):
            self.signal(id, "deposit", 100)
            self.call(id, "account")
        self.trim()
        thaw()
        self.assertEqual(workflow.show(self.client, id).input["sum"], 411)

        thaw = self.checkpoint_amid_signals(id := f"{prefix}/ended")
        self.client.append(id, "{}", id="result", release="workflow")
        thaw()
        self.assertEqual(self.ids(id)[-1], "result")
