"""Steps whose functions raise what is no `Exception`, or return what no record can hold."""

import asyncio
import contextlib

from metalog import workflow
from workflow_stories import Stories, story


class StepFailures(Stories):
    @story("blocking", "asyncio")
    def test_what_is_no_exception_is_an_ordinary_failure(self, prefix):
        kinds = ["cancel", "group", "own class"] + ["task's cancel"] * (self.kind == "asyncio")
        for kind in kinds:
            with self.subTest(kind):
                answer = self.begin_with(id := f"{prefix}/{kind}", "stray", kind)
                self.assertEqual(answer["calls"], ["quote", "quote", "fallback"])
                self.assert_ends(id, result="fallback")

    @story()
    def test_a_step_whose_result_cant_be_recorded_is_called_once_and_undone(self, prefix):
        for how, problem in ("set", "can't be recorded"), ("large", "the limit is"):
            for attempts in None, 3:
                id = f"{prefix}/{how}/{attempts}"
                answer = self.begin_with(id, "unrecordable", [how, attempts])
                self.assertEqual(answer["calls"], ["charge", "refund"])
                self.assertIn(problem, self.assert_ends(id, "failed").error)

    def test_a_function_that_nothing_awaits_has_no_outcome(self):
        unawaited = self.enterContext(contextlib.closing(asyncio.sleep(0)))

        def charge(_):
            return unawaited

        with self.assertRaisesRegex(TypeError, "nothing awaits"):
            workflow.run(self.client, "unawaited", lambda context, _: context.step("a", charge, retries=0))
        self.assertNotIn("step/a", self.ids("unawaited"))
