"""A sandbox skips time, and timers, children, schedules, limits and leases go by it."""

import os
import subprocess
import tempfile
import threading
import time
import unittest
from pathlib import Path
from unittest import mock

import metalog
from local_cluster import METALOG, ROOT, LocalCluster
from metalog import workflow
from metalog.testing import Sandbox
from watching import PATIENCE_S

DAY = 86_400


def order(context, days):
    try:
        return context.wait_for("paid", timeout=days * DAY)
    except workflow.WaitTimeout:
        return context.child(f"reminder/{context.id}", 3)


async def reminder(context, times):
    for n in range(times):
        await context.sleep(f"rest {n}", DAY)
    return "gave up"


class Skipping(unittest.TestCase):
    def setUp(self):
        self.box = self.enterContext(Sandbox({"order/": order, "reminder/": reminder}, timeout=PATIENCE_S))
        self.client = self.box.client

    def state(self, id):
        return workflow.show(self.client, id).state

    def test_each_timer_begins_when_the_one_before_has_ended(self):
        for id in "order/paid", "order/unpaid":
            workflow.start(self.client, id, 3)
        self.box.advance(days=2.9)
        workflow.signal(self.client, "order/paid", "paid", "thanks")
        self.box.advance(days=3)
        self.assertEqual((self.state("order/paid"), self.state("order/unpaid")), ("completed", "waiting"))
        self.box.advance(days=0.2)
        self.assertEqual(workflow.show(self.client, "order/paid").result, "thanks")
        self.assertEqual(workflow.show(self.client, "order/unpaid").result, "gave up")

    def test_a_schedule_misses_no_time(self):
        self.box.serve({"report/": lambda context, _: None})
        workflow.schedule(self.client, "report/", "0 */6 * * *")
        began = self.box.now()
        self.box.advance(days=3)
        ended = workflow.list(self.client, "report/", state="completed")
        self.assertIn(len(list(ended)), range(12, self.box.now() // 21_600_000 - began // 21_600_000 + 1))

    def test_pauses_and_slow_limits_go_by_it(self):
        calls = {"pause/": [], "limit/": []}

        def call(kind):
            calls[kind].append(self.box.now())
            if kind == "pause/":
                raise workflow.RetryAfter(DAY)

        self.box.serve(
            {
                it: lambda context, _, it=it: context.step(
                    "call", lambda _: call(it), limit="slow" if it == "limit/" else None
                )
                for it in calls
            }
        )
        workflow.set_limit(self.client, "limit/", "slow", per_second=1 / 3600)
        for id in "pause/1", *(f"limit/{n}" for n in range(5)):
            workflow.start(self.client, id, None)
        self.box.advance(hours=2.5)
        self.assertEqual(len(calls["limit/"]), 3)
        self.box.advance(days=3)
        self.assertEqual((len(calls["pause/"]), len(calls["limit/"])), (4, 5))

    def test_leases_and_delays_go_by_it(self):
        queue = metalog.Queue(self.client, "jobs", lease=3600)
        queue.put("late", delay=DAY)
        self.assertEqual(queue.take(wait=0), [])
        self.box.advance(days=1.01)
        self.assertEqual([job.attempt for job in queue.take(wait=0)], [1])
        self.box.advance(minutes=30)
        self.assertEqual(queue.take(wait=0), [])
        threading.Timer(0.1, self.box.advance, [3600]).start()
        self.assertEqual([job.attempt for job in queue.take(wait=PATIENCE_S / 2)], [2])

        last = metalog.Queue(self.client, "last", lease=3600, attempts=1)
        last.put("poison")
        last.take()
        time.sleep(0.3)  # The queue has no call left by then.
        self.box.advance(hours=2)
        self.assertEqual([job.body for job in last.dead_letters.take(wait=PATIENCE_S / 2)], ["poison"])

        def acquire(id):
            return self.client.call(
                metalog.request.api("POST", "/v1/locks/acquire", {"name": "press", "lease": 3600}, id=id)
            )["fence"]

        acquire("first")
        self.box.advance(minutes=30)
        self.assertIsNone(acquire("second"))
        self.box.advance(minutes=31)
        self.assertIsNotNone(acquire("third"))

    def test_the_clock_stands_while_a_call_is_open(self):
        gate = threading.Event()
        self.addCleanup(gate.set)
        self.box.serve({"": lambda context, _: context.step("hang", lambda _: gate.wait())})
        workflow.start(self.client, "hung", None)
        began = self.box.now()
        skip = metalog.request.api("POST", "/v1/clock/advance", {"to": began + DAY * 1000}, timeout=0.5)
        self.assertRaises(metalog.MetalogError, self.client.call, skip)
        self.assertLess(self.box.now(), began + 3_600_000)
        self.assertRaises(ValueError, self.box.advance, -1)
        self.assertRaisesRegex(metalog.MetalogError, "2100", self.box.advance, days=40_000)
        gate.set()
        subprocess.run(
            [METALOG, "sandbox", "advance", "2d", "--endpoint", self.box.endpoint, "--timeout", "100"],
            check=True,
        )
        self.assertEqual((self.state("hung"), (self.box.now() - began) // (DAY * 1000)), ("completed", 2))


class Lives(unittest.TestCase):
    def test_it_leaves_nothing_behind(self):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        self.enterContext(mock.patch.dict(os.environ, TMPDIR=folder))
        with Sandbox():
            self.assertEqual(len(os.listdir(folder)), 1)
        self.assertEqual(os.listdir(folder), [])
        printed = subprocess.check_output([METALOG, "sandbox", "run", "--until-eof"], input=b"")
        self.assertRegex(printed, b"METALOG_ENDPOINT=.*\nMETALOG_URL=http")
        self.assertEqual(os.listdir(folder), [])

    def test_no_other_cluster_moves_its_clock(self):
        cluster = LocalCluster("--shards", "1")
        self.addCleanup(cluster.close)
        done = subprocess.run(
            [METALOG, "sandbox", "advance", "1h", "--dir", cluster.dir], capture_output=True
        )
        self.assertIn(b"no sandbox", done.stderr)

    def test_the_manuals_example(self):
        page = (ROOT / "docs/testing-workflows.md").read_text()
        exec(page.split("```python")[1].split("```")[0] + "test_an_unpaid_order_fails()", {})

    def test_typescript(self):
        subprocess.run(["node", Path(__file__).with_name("node_sandbox.js")], check=True)
