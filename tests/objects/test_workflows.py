import asyncio

import metalog
from metalog import workflow
from object_case import ObjectCase
from watching import PATIENCE_S


def add(total, amount):
    if amount < 0:
        raise workflow.TerminalError("refused")
    return total + amount, total + amount


class Crashing(metalog.State):
    def apply(self, *arguments, **options):
        super().apply(*arguments, **options)
        raise SystemExit


class LosingAnAnswer(metalog.State):
    """Of its first call, which may or may not have counted."""

    def apply(self, *arguments, **options):
        if not self.losses:
            return super().apply(*arguments, **options)
        if self.losses.pop():
            self.plain.apply(*arguments, **options)
        raise TimeoutError


class FromWorkflows(ObjectCase):
    def setUp(self):
        self.id = self._testMethodName
        self.state, self.crashing = (
            it(self.client, f"{self.id}/", add, initial=0) for it in (metalog.State, Crashing)
        )

    def run_with(self, state, amount=5):
        return workflow.run(
            self.client, self.id, lambda context, _: context.apply("add", state, "k", amount, retries=0), None
        )

    def test_a_run_that_follows_a_crash_gets_the_first_answer(self):
        self.assertRaises(SystemExit, self.run_with, self.crashing)
        self.state.apply("k", 1)

        async def flow(context, _):
            return [await context.apply(name, self.state, "k", 5) for name in ("add", "again")]

        async def main():
            async with metalog.AsyncClient(self.engines[1]["address"], timeout=PATIENCE_S) as client:
                return await workflow.run_async(client, self.id, flow, None)

        self.assertEqual(asyncio.run(main()), [5, 11])

    def test_a_repeat_whose_record_was_trimmed_is_not_applied_again(self):
        self.assertRaises(SystemExit, self.run_with, self.crashing)
        self.client.release(f"{self.id}/k", before=self.client.latest(f"{self.id}/k").seq)
        self.trim_all()
        self.assertRaisesRegex(workflow.TerminalError, "whether it counted", self.run_with, self.state)
        self.id += " anew"
        self.assertEqual(self.run_with(self.state), 10)

    def test_a_step_whose_answer_was_erased_ends(self):
        self.assertRaises(SystemExit, self.run_with, self.crashing)
        self.state.erase("k")

        async def flow(context, _):
            try:
                return await context.apply("add", self.state, "k", 5)
            except workflow.TerminalError as error:
                return str(error)

        async def main():
            async with metalog.AsyncClient(self.engines[1]["address"], timeout=PATIENCE_S) as client:
                return await workflow.run_async(client, self.id, flow, None)

        self.assertIn("whether it counted", asyncio.run(main()))
        self.assertEqual(self.state.get("k"), 0)

    def test_the_undo_of_an_operation_in_doubt_gets_its_answer(self):
        losing, answers = LosingAnAnswer(self.client, f"{self.id}/", add, initial=0), []
        losing.plain = self.state

        def flow(context, _):
            return context.apply(
                "add", losing, "k", 5, attempts=1, undo=lambda _, it: answers.append(it.value)
            )

        async def run_async(id):
            async with metalog.AsyncClient(self.engines[1]["address"], timeout=PATIENCE_S) as client:
                await workflow.run_async(client, id, flow, None)

        for counted in True, False:
            losing.losses = [counted]
            self.assertRaises(workflow.TerminalError, workflow.run, self.client, f"{self.id} {counted}", flow)
            losing.losses = [counted]
            self.assertRaises(workflow.TerminalError, asyncio.run, run_async(f"{self.id} async {counted}"))
        self.assertEqual(answers, [5, 10, 15, 20])

    def test_an_operation_that_keeps_failing_is_ruled_out_and_holds_up_no_undo(self):
        undone, keys = [], []

        def flow(context, _):
            context.step("charge", lambda _: None, undo=lambda *_: undone.append("charge"))
            context.apply(
                "add",
                Noting(self.client, f"{self.id}/", add, initial=0),
                "k",
                -1,
                attempts=1,
                undo=lambda *_: undone.append("add"),
            )

        class Noting(metalog.State):
            def apply(self, *arguments, **options):
                keys.append(options["id"])
                return super().apply(*arguments, **options)

        self.assertRaises(workflow.TerminalError, workflow.run, self.client, self.id, flow)
        self.assertEqual(undone, ["charge"])
        self.assert_refused("id_reused", self.state.apply, "k", -1, id=keys[0])

    def test_a_reducers_exception_is_never_recorded_as_the_outcome(self):
        self.assertRaisesRegex(TypeError, "must return its refusal", self.run_with, self.state, -1)
        self.assertEqual(self.run_with(self.state), 5)
