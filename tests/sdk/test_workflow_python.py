"""Workflows among Python's classes, threads and platforms."""

import asyncio
import dataclasses
import hmac
import json
import threading
import time
import types
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import metalog
from conformance_cluster import ConformanceCluster
from metalog import workflow
from watching import PATIENCE_S, eventually


class Bank:
    class Refused(workflow.TerminalError):
        pass


class Carrier:
    class Refused(workflow.TerminalError):
        pass


@dataclasses.dataclass(frozen=True)
class Frozen(workflow.TerminalError):
    code: int


def throwing(error):
    def throw(_):
        raise error

    return throw


class Python(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cluster = ConformanceCluster()
        cls.addClassCleanup(cluster.close)
        cls.endpoint = cluster.names["engine0"]
        cls.client = cls.enterClassContext(metalog.Client(cls.endpoint, timeout=PATIENCE_S))

    def complete(self, body):
        return workflow.run(self.client, self.id(), lambda context, _: body(context))

    def ids(self):
        return [it.id for it in self.client.records(self.id())]

    def test_nested_classes_of_one_name_are_told_apart(self):
        with self.assertRaises(Carrier.Refused) as caught:
            self.complete(lambda context: context.step("book", throwing(Carrier.Refused())))
        self.assertNotIsInstance(caught.exception, Bank.Refused)

    def test_an_error_gets_its_class_when_that_is_imported(self):
        def body(context):
            try:
                context.step("book", self.fail)
            except workflow.TerminalError as error:
                expired = type("Expired", (workflow.TerminalError,), {"__module__": "payments"})
                return [isinstance(error, expired), str(error)]

        self.client.append(self.id(), '{"workflow_format": 5}', id="input")
        self.client.append(
            self.id(), '{"error": "late", "classes": ["Expired"], "module": "payments"}', id="step/book"
        )
        self.assertEqual(self.complete(body), [True, "late"])

    def test_an_empty_id_of_a_signal_is_none(self):
        for _ in range(2):
            workflow.signal(self.client, self.id(), "deposit", id="")
        self.assertEqual(len(self.ids()), 2)

    def test_a_frozen_error_is_an_answer(self):
        with self.assertRaises(Frozen) as caught:
            self.complete(lambda context: context.step("book", throwing(Frozen(7)), retries=0))
        self.assertEqual(caught.exception.code, 7)

    def test_a_task_that_ends_with_a_group_around_its_cancel_is_cancelled(self):
        async def wait(context):
            try:
                await context.wait_for("advice")
            except asyncio.CancelledError as cancel:
                raise BaseExceptionGroup("", [cancel]) from None

        async def body(context, _):
            try:
                async with asyncio.TaskGroup() as group:
                    group.create_task(wait(context))
                    group.create_task(context.step("check", throwing(Bank.Refused())))
            except Exception:
                return "refunded"

        async def run():
            async with metalog.AsyncClient(self.endpoint, timeout=PATIENCE_S) as client:
                return await workflow.run_async(client, self.id(), body)

        self.assertEqual(asyncio.run(run()), "refunded")

    def test_threads_that_overlap_are_refused_before_the_second_step(self):
        pool = self.enterContext(ThreadPoolExecutor(2))

        def body(context):
            def label(_):
                pool.submit(context.step, "charge", str).result()

            pool.submit(context.step, "label", label, retries=0).result()

        self.assertRaisesRegex(RuntimeError, "two threads", self.complete, body)
        self.assertEqual(sum(it.startswith("call/") for it in self.ids()), 1)

    def test_a_steps_helper_thread_may_begin_an_inner_step(self):
        pool = self.enterContext(ThreadPoolExecutor(1))
        self.complete(lambda it: it.step("pay", lambda _: pool.submit(it.step, "charge", str).result()))
        self.assertIn("step/charge", self.ids())

    @mock.patch("metalog.workflow._renewals._RENEWALS_PER_TIMEOUT", 600)
    def test_a_run_of_its_own_renews_its_last_attempt(self):
        answered = threading.Event()
        pool = self.enterContext(ThreadPoolExecutor(1))
        self.addCleanup(answered.set)

        def body(context, _=None):
            return context.step("charge", lambda _: answered.wait(), attempts=1)

        first = pool.submit(self.complete, body)
        eventually("it is renewed", lambda: any(it.startswith("alive/") for it in self.ids()))
        claim = next(it for it in self.client.records(self.id()) if it.id.startswith("call/"))
        self.client.append(self.id(), "{}", id=f"alarm/{claim.seq}")
        self.call_as_lambda(body, None)
        answered.set()
        self.assertIs(first.result(), True)

    def test_a_run_begins_no_step_that_lambda_would_cut_off(self):
        workflow.start(self.client, self.id())
        platform = types.SimpleNamespace(get_remaining_time_in_millis=lambda: 20)
        self.call_as_lambda(
            lambda context, _: [context.step(it, lambda _: time.sleep(0.02)) for it in "ab"], platform
        )
        self.assertEqual(workflow.show(self.client, self.id()).steps, ["a"])

    def call_as_lambda(self, body, platform):
        call = json.dumps(
            {"id": self.id(), "prefix": "", "time": int(time.time() * 1000), "timeout_ms": 600_000}
        )
        key = self.client.call(metalog.request.function_keys(""))[0]
        headers = {"metalog-signature": "v1=" + hmac.digest(key, call.encode(), "sha256").hex()}
        handle = workflow.lambda_handler(self.client, {"": body})
        self.assertEqual(
            handle({"httpMethod": "POST", "headers": headers, "body": call}, platform)["statusCode"], 200
        )
