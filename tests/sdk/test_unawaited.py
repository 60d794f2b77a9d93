"""Python's operations and undos that nothing would run."""

import asyncio
import contextlib
import warnings
from unittest import mock

import metalog
from metalog import workflow
from workflow_stories import Stories


class Unawaited(Stories):
    def setUp(self):
        self.calls = []
        self.enterContext(warnings.catch_warnings(action="ignore", category=RuntimeWarning))

    def complete(self, body, name=""):
        async def run():
            async with metalog.AsyncClient(**self.options) as client:
                return await workflow.run_async(client, self.id()[-80:] + name, body)

        return asyncio.run(run())

    def call_of(self, name):
        return lambda _: self.calls.append(name)

    def test_no_later_step_overtakes_an_operation_that_lacks_its_await(self):
        operations = {
            "step": ("check", self.call_of("check")),
            "sleep": ("cooling off", 3600),
            "wait_for": ("approved",),
            "signal": ("other", "told"),
            "start": ("other",),
            "child": ("other",),
            "close_signals": (),
        }
        for method, arguments in operations.items():

            async def body(context, _, method=method, arguments=arguments):
                getattr(context, method)(*arguments)
                await context.step("charge", self.call_of("charge"))

            with self.subTest(method), self.assertRaisesRegex(RuntimeError, f"never awaits context.{method}"):
                self.complete(body, method)
        self.assertEqual(self.calls, [])

    def test_a_workflow_that_has_kept_one_has_no_result(self):
        async def body(context, _):
            receipt = context.step("charge", self.call_of("charge"))
            await context.step("ship", self.call_of("ship"))
            return bool(receipt)

        with self.assertRaisesRegex(RuntimeError, r"never awaits context.step\('charge'\)"):
            self.complete(body)

    def test_one_may_be_awaited_later_or_closed_or_left_by_an_error_or_a_cancel(self):
        async def queued(work):
            await asyncio.Event().wait()
            await work

        async def body(context, _):
            later = context.step("later", self.call_of("later"))
            context.step("closed", self.call_of("closed")).close()
            await context.step("first", self.call_of("first"))
            await later
            with contextlib.suppress(workflow.TerminalError):
                for work in [context.step(it, mock.Mock(side_effect=workflow.TerminalError)) for it in "ab"]:
                    await work
            asyncio.create_task(queued(context.step("loser", self.call_of("loser")))).cancel()
            await context.step("last", self.call_of("last"))

        self.complete(body)
        self.assertEqual(self.calls, ["first", "later", "last"])

    def test_an_undo_that_is_a_generator_does_not_pass_for_done(self):
        def generator(*_):
            yield

        async def async_generator(*_):
            yield

        for undo in generator, async_generator:

            def blocking(context, _, undo=undo):
                context.step("charge", str, undo=undo)
                raise workflow.TerminalError

            async def with_asyncio(context, _, undo=undo):
                await context.step("charge", str, undo=undo)
                raise workflow.TerminalError

            with self.subTest(undo.__name__):
                with self.assertRaisesRegex(TypeError, "returned a generator"):
                    workflow.run(self.client, undo.__name__, blocking)
                with self.assertRaisesRegex(TypeError, "returned a generator"):
                    self.complete(with_asyncio, undo.__name__)
