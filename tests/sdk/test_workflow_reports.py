"""A call that asks for a report gets one with the status 200, whatever has become of its run."""

import json

from metalog import workflow
from workflow_stories import Stories, story


class Reports(Stories):
    def report(self, id, name, **options):
        report = json.loads(self.call(id, name, fields={"call": 7, "report": 1}, **options)["text"])
        self.assertEqual(report.pop("call"), 7)
        return report

    @story()
    def test_it_names_the_outcome_and_the_step_that_failed(self, id):
        self.assertEqual(self.report(id, "ship")["outcome"], "gone")
        workflow.start(self.client, id)
        report = self.report(id, "ship", fails=["charge"])
        self.assertIn("Error", report.pop("error"))
        self.assertEqual(report, {"outcome": "failed", "step": "charge"})
        self.assertEqual(self.report(id, "ship"), {"outcome": "done"})

    @story()
    def test_a_halt_names_its_claims(self, id):
        self.begin_with(id, "ship", status=500, fails=["charge"])
        report = self.report(id, "labels")
        ends = [it for it in self.ids(id) if it.startswith("called/")]
        self.assertEqual((report["claims"], "unfit" in report), (ends, False))

    @story()
    def test_other_code_may_fit_a_history_that_has_a_patch(self, id):
        workflow.start(self.client, id)
        self.client.append(id, "{}", id="patch/fraud")
        self.client.append(id, json.dumps({"value": 1, "in_step": False}), id="step/fraud")
        report = self.report(id, "ship")
        self.assertEqual((report["outcome"], report["unfit"]), ("failed", True))
