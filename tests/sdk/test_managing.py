"""Both SDKs label, list, repair, limit and schedule workflows, whose functions get Lambda's events."""

import asyncio
import base64
import itertools
import json
import logging
import os
import subprocess
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import metalog
from conformance_cluster import ConformanceCluster
from metalog import workflow
from watching import eventually

ACME = {"customer": "acme & söhne=1"}
SHAPES = itertools.cycle(range(3))


def ship(context, plan):
    if plan == "begin":
        return workflow.Checkpoint("wait")
    if plan == "wait":
        context.start(f"{context.id}/child", "decline")
        return context.wait_for("go")
    if plan == "await":
        context.step("pack", str)
        return context.child(f"{context.id}/parcel", "wait")
    if plan == "limited":
        return context.step("label", lambda _: context.id, limit="carrier/dhl")
    return context.step("charge", decline)


def decline(_key):
    raise workflow.TerminalError("declined")


class Gateway(BaseHTTPRequestHandler):
    """It is by turns a function URL, a REST API, and a load balancer with multi-value headers."""

    def do_POST(self):
        call, shape = self.rfile.read(int(self.headers["content-length"])), next(SHAPES)
        lower = {name.lower(): value for name, value in self.headers.items()}
        lists = {"httpMethod": "POST", "multiValueHeaders": {name: [it] for name, it in lower.items()}}
        events = (
            {"requestContext": {"http": {"method": "POST"}}, "headers": lower, "body": call.decode()},
            lists | {"headers": dict(self.headers), "body": call.decode(), "isBase64Encoded": False},
            lists | {"body": base64.b64encode(call).decode(), "isBase64Encoded": True},
        )
        result = json.loads(json.dumps(self.server.handler(events[shape], None)))
        self.send_response(result["statusCode"])
        for name, value in result["multiValueHeaders" if shape else "headers"].items():
            self.send_header(name, value[0] if shape else value)
        self.end_headers()
        self.wfile.write(result["body"].encode())

    def log_message(self, *_):
        pass


class Managing(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        logging.disable()
        server = cls.enterClassContext(ThreadingHTTPServer(("127.0.0.1", 0), Gateway))
        cls.cluster = ConformanceCluster(False)
        cls.addClassCleanup(cls.cluster.close)
        cls.client = cls.enterClassContext(metalog.Client(cls.cluster.names["engine0"], timeout=60))
        cls.url = f"http://127.0.0.1:{server.server_port}"
        workflow.register(cls.client, "py/", cls.url, concurrency=2)
        server.handler = workflow.lambda_handler(cls.client, {"py/": ship, "async/": ship})
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cls.addClassCleanup(server.shutdown)

    def await_rows(self, ids, prefix, **filters):
        def rows():
            return sorted(workflow.list(self.client, prefix, **filters))

        eventually(f"{ids} are listed", lambda: [row.id for row in rows()] == ids)
        return rows()

    def test_labels_outlast_a_checkpoint_and_a_child_gets_the_fair_key(self):
        workflow.start(self.client, "py/a/1", "begin", labels=ACME, fair_key="acme")
        workflow.start(self.client, "py/a/2", "begin")
        (row,) = self.await_rows(["py/a/1"], "py/a/", state="waiting", labels=ACME)
        self.assertEqual((row.labels, row.events), (ACME, ["go"]))
        self.assertEqual(workflow.show(self.client, "py/a/1").labels, ACME)
        rows = self.await_rows(["py/a/1/child", "py/a/2/child"], "py/a/", state="failed")
        self.assertEqual(
            [(it.fair_key, it.step, it.labels) for it in rows], [("acme", "charge", {}), (None, "charge", {})]
        )
        self.assertEqual(workflow.show(self.client, "py/a/1/child").step, "charge")
        self.assertEqual(workflow.cancel_all(self.client, "py/a/", idle_for=86_400), [])
        with self.assertRaises(TypeError):
            workflow.cancel_all(self.client, "py/a/", label=ACME)
        self.assertEqual(workflow.cancel_all(self.client, "py/a/", dry_run=True), ["py/a/1", "py/a/2"])
        self.assertEqual(workflow.cancel_all(self.client, "py/", labels=ACME, reason="closed"), ["py/a/1"])
        self.assertIn("closed", self.await_rows(["py/a/1"], "py/", state="cancelled")[0].error)
        self.assertEqual([workflow.retry(self.client, f"py/a/{n}") for n in (1, 2)], [False, True])

    def test_show_and_a_list_name_the_child_that_is_awaited(self):
        workflow.start(self.client, "py/parent/1", "await")
        rows = self.await_rows(["py/parent/1", "py/parent/1/parcel"], "py/parent/", state="waiting")
        self.assertEqual([it.children for it in rows], [["py/parent/1/parcel"], []])
        status = workflow.show(self.client, "py/parent/1")
        self.assertEqual((status.steps, status.children), (["pack"], ["py/parent/1/parcel"]))
        for command in ("show", "py/parent/1"), ("list", "py/parent/", "--long"):
            self.assertIn("child py/parent/1/parcel", self.cluster.run("workflows", *command))

    def test_show_has_nothing_for_a_tag_that_is_no_workflow(self):
        self.client.append("plain/input", '{"sensor": 7}', id="input")
        workflow.signal(self.client, "plain/signal", "go")
        for tag in "plain/input", "plain/signal", "plain/empty":
            self.assertIsNone(workflow.show(self.client, tag), tag)

    def test_bad_labels_are_refused(self):
        for labels in (
            {"a=b": "c"},
            {"": "c"},
            {"a": 1},
            {"a": "x" * 254},
            dict.fromkeys("123456789", ""),
            ["a"],
        ):
            with self.assertRaises((TypeError, ValueError)):
                workflow.start(self.client, "py/bad", labels=labels)
        self.assertIsNone(workflow.show(self.client, "py/bad"))

    def test_one_command_lets_halted_workflows_go_on(self):
        ids = [f"py/h/{n}" for n in range(3)]
        for id in ids:
            workflow.start(self.client, id, "wait")
        self.await_rows(ids, "py/h/", state="waiting")
        for id in ids:
            for n, step in enumerate(["step/new", *(f"start/{n}" for n in range(40))]):
                claim = metalog.Entry(f'{{"step": "{step}", "run": "a", "patches": []}}', f"call/{n:016}/1")
                self.client.append_batch(id, [claim, metalog.Entry("{}", f"called/{n:016}/1")])
            workflow.signal(self.client, id, "go", id)
        self.await_rows(ids, "py/", state="halted")
        self.assertIn("halts at a claim: the step new", self.cluster.run("workflows", "show", ids[0]))
        self.cluster.run("workflows", "retry", "--state", "halted", "--abandon-claims")
        self.assertEqual([workflow.result(self.client, id, timeout=240) for id in ids], ids)

    def test_a_limit_lets_workflows_wait_until_it_is_raised(self):
        ids = [f"py/l/{n}" for n in range(3)]
        workflow.set_limit(self.client, "py/l/", "carrier", concurrency=2, per_second=0.0001)
        self.assertIn("py/l/*\tcarrier\t2 at once\t0.0001 a second", self.cluster.run("limits", "list"))
        workflow.start(self.client, ids[0], "limited")
        self.assertEqual(workflow.result(self.client, ids[0], timeout=240), ids[0])
        for id in ids[1:]:
            workflow.start(self.client, id, "limited")
        rows = self.await_rows(ids[1:], "py/l/", state="waiting")
        self.assertEqual([it.limit for it in rows], ["carrier/dhl"] * 2)
        self.cluster.run("limits", "set", "py/l/", "carrier/dhl", "--concurrency", "1")
        self.assertEqual([workflow.result(self.client, id, timeout=240) for id in ids], ids)
        workflow.remove_limit(self.client, "py/l/", "carrier")
        self.assertEqual(self.cluster.run("limits", "remove", "py/l/", "carrier/dhl"), "")

    def test_a_schedule_starts_a_workflow_for_each_time(self):
        def stored():
            (only,) = workflow.schedules(self.client, "py/s/")
            return only

        workflow.set_limit(self.client, "py/s/", "carrier", concurrency=10)
        self.addCleanup(workflow.remove_limit, self.client, "py/s/", "carrier")
        workflow.schedule(self.client, "py/s/", "* * * * * *", "limited", time_zone="Asia/Tokyo", labels=ACME)
        eventually("it has begun", lambda: stored().last)
        first = stored().last
        eventually("two more have started", lambda: stored().last >= first + 2000)
        workflow.pause_schedule(self.client, "py/s/")
        self.assertEqual(
            stored()[1:9], ("* * * * * *", "Asia/Tokyo", "limited", ACME, None, None, True, None)
        )
        for due in range(first // 1000, stored().last // 1000 + 1):
            id = time.strftime("py/s/%Y-%m-%dT%H:%M:%SZ", time.gmtime(due))
            self.assertEqual(workflow.result(self.client, id, timeout=240), id)
            self.assertEqual(workflow.show(self.client, id).labels, ACME)
        self.assertEqual(
            self.cluster.run("schedules", "set", "py/s/", "@yearly", "[1]").split(),
            ["py/s/", "@yearly", "UTC", "paused"],
        )
        workflow.resume_schedule(self.client, "py/s/")
        self.assertIn("-01-01T00:00:00Z", self.cluster.run("schedules", "list", "py/"))
        workflow.unschedule(self.client, "py/s/")
        self.assertEqual(list(workflow.schedules(self.client, "py/s/")), [])

    def test_the_command_line_restarts_a_workflow(self):
        workflow.start(self.client, "py/r/1")
        self.await_rows(["py/r/1"], "py/r/", state="failed")
        self.assertEqual(self.cluster.run("workflows", "restart", "py/r/1").strip(), "py/r/1~2")
        rows = self.await_rows(["py/r/1", "py/r/1~2"], "py/r/", state="failed")
        self.assertEqual([it.restarted_as for it in rows], ["py/r/1~2", None])

    def test_asyncio(self):
        async def story():
            async with metalog.AsyncClient(self.cluster.names["engine1"], timeout=60) as client:
                await workflow.start_async(client, "async/1", "wait", labels=ACME, fair_key="acme")
                await workflow.start_async(client, "async/2", "decline")
                (row,) = [row async for row in workflow.list_async(client, "async/", labels=ACME)]
                self.assertEqual((row.id, row.fair_key), ("async/1", "acme"))
                self.assertTrue(await workflow.retry_async(client, "async/2", abandon_claims=True))
                self.assertEqual(await workflow.retry_all_async(client, "async/"), ["async/1", "async/2"])
                self.assertEqual(await workflow.cancel_all_async(client, "async/", labels=ACME), ["async/1"])
                await workflow.start_async(client, "idle/1")
                self.assertTrue(await workflow.close_signals_async(client, "idle/1"))
                self.assertFalse(await workflow.signal_async(client, "idle/1", "go"))
                self.assertEqual(
                    await workflow.cancel_all_async(client, "idle/", stop_steps=True), ["idle/1"]
                )
                self.assertTrue(await client.by_id("idle/1", "workflow/cancel/steps"))
                await workflow.register_async(client, "async/", self.url, concurrency=3, call_timeout=90.5)
                self.assertIn("3 at once\t90.5 s", self.cluster.run("functions", "list"))
                self.await_rows(["async/1"], "async/", state="cancelled")
                self.await_rows(["async/2"], "async/2", state="failed")
                self.assertEqual(await workflow.restart_async(client, "async/2", new_id="async/3"), "async/3")
                await workflow.set_limit_async(client, "async/", "dhl", per_second=2.5)
                self.assertIn("2.5 a second", self.cluster.run("limits", "list"))
                await workflow.remove_limit_async(client, "async/", "dhl")
                prefixes = [f"async/{n}/" for n in range(100, 160)]
                await asyncio.gather(*(workflow.schedule_async(client, it, "@yearly") for it in prefixes))
                await workflow.unschedule_async(client, prefixes.pop())
                for prefix in prefixes[:2]:
                    await workflow.pause_schedule_async(client, prefix)
                await workflow.resume_schedule_async(client, prefixes[0])
                found = [(it.prefix, it.paused) async for it in workflow.schedules_async(client, "async/")]
                self.assertEqual(found, [(it, it == prefixes[1]) for it in prefixes])
                await workflow.unregister_async(client, "async/")
                self.assertNotIn("async/", self.cluster.run("functions", "list"))

        asyncio.run(story())

    def test_typescript(self):
        variables = os.environ | {"METALOG_ENDPOINT": self.cluster.names["engine0"]}
        for name in "node_managing.js", "node_options.js":
            subprocess.run(["node", Path(__file__).with_name(name)], env=variables, check=True, timeout=240)
