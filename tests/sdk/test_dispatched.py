"""A real cluster calls each SDK's handlers, behind real web servers. drivers/ has the workflows."""

import contextlib
import hmac
import http.client
import json
import os
import signal
import socket
import subprocess
import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import metalog
from conformance_cluster import ConformanceCluster, signal_and_wait
from conformance_cluster import metalog as command
from metalog import workflow
from test_conformance import HERE

KINDS = ["wsgi", "node", "asgi", "fetch"]
PATIENCE = 240


def eventually(attempt):
    deadline = time.monotonic() + PATIENCE
    while not (result := attempt()):
        assert time.monotonic() < deadline
        time.sleep(0.01)
    return result


def for_each_kind(test):
    def run(self):
        for kind in KINDS:
            with self.subTest(kind):
                test(self, kind)

    return run


class Dispatched(unittest.TestCase):
    """The cluster has a secret, and each function's token has only the prefixes that it needs."""

    @classmethod
    def setUpClass(cls):
        cls.listeners = {it: cls.enterClassContext(socket.create_server(("127.0.0.1", 0))) for it in KINDS}
        flags = [
            f"--function={kind}/=http://127.0.0.1:{it.getsockname()[1]}/"
            for kind, it in cls.listeners.items()
        ]
        cls.cluster = ConformanceCluster(True, *flags, "--set", f"dispatcher.timeout={PATIENCE}s")
        cls.addClassCleanup(cls.cluster.close)
        names = cls.cluster.names
        options = {"token": names["token"], "ca_file": names["ca"], "timeout": 60, "silence_limit": 30}
        cls.client = cls.enterClassContext(metalog.Client(names["tls0"], **options))
        for kind in KINDS:
            cls.serve(kind)

    @classmethod
    def serve(cls, kind):
        prefixes = [f"{it}/" for it in (*KINDS, "effects", "gate")]
        rights = [f"--{right}={prefix}" for prefix in prefixes for right in ("read", "append")]
        token = command("token", "--secret-file", cls.cluster.dir / "ca.secret", *rights)
        names = cls.cluster.names
        variables = {"METALOG_ENDPOINT": names["tls0"], "METALOG_CA": names["ca"], "METALOG_TOKEN": token}
        program = [sys.executable, "functions.py"] if kind.endswith("gi") else ["node", "functions.js"]
        process = subprocess.Popen(
            [*program, kind], stdin=cls.listeners[kind], cwd=HERE / "drivers", env=os.environ | variables
        )
        cls.addClassCleanup(process.wait)
        cls.addClassCleanup(process.kill)

    def start(self, kind, function, input=None):
        id = f"{kind}/{function}/{self._testMethodName} é"
        self.assertTrue(workflow.start(self.client, id, input))
        return id

    def reaches(self, id, state, **fields):
        def look():
            status = workflow.show(self.client, id)
            fits = status.state == state and all(getattr(status, it) == fields[it] for it in fields)
            return fits and status

        return eventually(look)

    def result(self, id):
        return workflow.result(self.client, id, timeout=PATIENCE)

    def effects(self, id):
        return [record.id for record in self.client.records(f"effects/{id}")]

    def post(self, kind, body, signature=None, method="POST"):
        if signature is None:
            key = self.client.call(metalog.request.function_keys(f"{kind}/"))[0]
            signature = "v1=" + hmac.digest(key, body, "sha256").hex()
        with contextlib.closing(http.client.HTTPConnection(*self.listeners[kind].getsockname())) as server:
            server.request(method, "/any/path", body, {"Metalog-Signature": signature})
            response = server.getresponse()
            response.read()
            self.failed_step = response.headers["Metalog-Step"]
            return response.status, response.headers["Metalog-Workflow"]

    @staticmethod
    def call(kind, id, timeout_ms=600_000):
        return json.dumps({"id": id, "prefix": f"{kind}/", "time": 0, "timeout_ms": timeout_ms}).encode()

    @for_each_kind
    def test_a_wait_ends_the_run_and_a_signal_or_a_timer_starts_the_next(self, kind):
        id = self.start(kind, "ship", 10)
        self.assertFalse(workflow.start(self.client, id, 10))
        status = self.reaches(id, "waiting", input=10, steps=["charge"], events=["customs"])
        self.assertEqual(status.until, self.client.by_id(id, "deadline/1/customs").time + 3_600_000)
        self.assertEqual(list(workflow.unfinished(self.client, id)), [status])
        workflow.signal(self.client, id, "customs", "cleared")
        self.assertEqual(self.result(id), [10, "charge", "cleared"])
        self.reaches(id, "completed", result=[10, "charge", "cleared"])
        self.assertEqual(list(workflow.unfinished(self.client, id)), [])
        self.assertFalse(workflow.start(self.client, id, 11) or workflow.cancel(self.client, id))

    @for_each_kind
    def test_catching_everything_does_not_disturb_a_suspension(self, kind):
        for function, effects in (("guarded", ["finally"]), ("swallowing", [])):
            id = self.start(kind, function)
            self.reaches(id, "waiting")
            self.assertEqual(self.post(kind, self.call(kind, id)), (200, None))
            self.assertEqual(self.effects(id), [])
            workflow.signal(self.client, id, "go", "went")
            self.assertEqual((self.result(id), self.effects(id)), ("went", effects))

    def test_branches_suspend_once_none_has_a_step_under_way(self):
        for kind in KINDS[1:]:
            id = self.start(kind, "branches")
            workflow.signal(self.client, id, "b")
            self.reaches(id, "running", steps=["b"])
            self.client.append(f"gate/{id}", "")
            self.reaches(id, "waiting", steps=["b", "slow"], events=["a"])
            workflow.signal(self.client, id, "a")
            self.assertEqual(self.result(id), ["a", "b", "slow"])

    @for_each_kind
    def test_a_failed_run_is_recorded_and_tried_again(self, kind):
        id = self.start(kind, "flaky", 0)
        eventually(lambda: "bank" in self.reaches(id, "retrying").error)
        error = workflow.show(self.client, id).error
        self.assertRegex(error, r"^(Value|Range)Error: the bank is down: £\n +at .*work")
        self.client.append(f"gate/{id}", "")
        self.assertIsNone(self.result(id))

    @for_each_kind
    def test_a_late_run_leaves_steps_and_retries_to_the_next(self, kind):
        self.client.append(id := f"{kind}/flaky/late", '{"value": 1000000}', id="input")
        self.assertEqual(self.post(kind, self.call(kind, id, timeout_ms=0)), (500, None))
        self.assertEqual(self.failed_step, "charge")
        self.client.append(id := f"{kind}/saga/late", "{}", id="input")
        for steps in (["reserve"], ["reserve", "charge"]):
            self.assertEqual(self.post(kind, self.call(kind, id, timeout_ms=0)), (200, None))
            self.assertEqual(workflow.show(self.client, id).steps, steps)
            self.assertEqual(workflow.show(self.client, id).until == 0, steps == ["reserve"])

    @for_each_kind
    def test_a_timer_that_began_while_the_log_was_ahead_names_only_the_logs_time(self, kind):
        self.client.append(id := f"{kind}/swallowing/ahead", "{}", id="input")
        self.client.append(id, '{"value": 1000, "ms": 1e9}', id="deadline/1/go")
        due = self.client.latest(id).time + 10**9
        self.assertEqual(self.post(kind, self.call(kind, id)), (200, None))
        suspension = json.loads(self.client.latest(id).data)
        self.assertEqual((suspension["until"], suspension.get("until_wall")), (due, None))

    @for_each_kind
    def test_a_cancelled_workflow_compensates(self, kind):
        id = self.start(kind, "saga", False)
        self.reaches(id, "waiting", steps=["reserve", "charge"])
        self.check_cancel(id)

    @for_each_kind
    def test_a_step_under_way_ends_before_the_cancel_and_no_further_one_starts(self, kind):
        id = self.start(kind, "saga", True)
        eventually(lambda: "charge" in self.effects(id))
        self.check_cancel(id)

    def test_and_so_it_does_if_another_dispatcher_takes_over_meanwhile(self):
        ids = [self.start(kind, "saga", True) for kind in KINDS]
        eventually(lambda: all("charge" in self.effects(id) for id in ids))
        for engine in ("engine0", "engine1"):
            signal_and_wait(self.cluster.pid(engine), signal.SIGKILL)
            self.cluster.run("up")
        for id in ids:
            self.check_cancel(id)

    def check_cancel(self, id):
        self.assertTrue(workflow.cancel(self.client, id, "out of stock"))
        workflow.cancel(self.client, id, "again")
        self.client.append(f"gate/{id}", "")
        with self.assertRaisesRegex(workflow.Cancelled, "was cancelled: out of stock"):
            self.result(id)
        self.assertEqual(self.effects(id), ["reserve", "charge", "undo charge", "undo reserve"])
        self.reaches(id, "cancelled")

    @for_each_kind
    def test_a_cancel_and_the_signals_before_it_outlast_checkpoints(self, kind):
        id = f"{kind}/account/1"
        for deposit in (1, 2, 4):
            workflow.signal(self.client, id, "deposit", deposit)
        self.client.append(id, "{}", id="workflow/cancel")
        workflow.signal(self.client, id, "deposit", 8)
        self.assertTrue(workflow.start(self.client, id, 0))
        self.assertEqual(self.result(id), 7)

    @for_each_kind
    def test_a_forced_end_counts_the_signals_that_were_not_taken(self, kind):
        id = self.start(kind, "account", 0)
        workflow.signal(self.client, id, "stray")
        self.reaches(id, "waiting")
        names = self.cluster.names
        flags = "--endpoint", names["tls0"], "--ca", names["ca"], "--token", names["token"]
        command("workflows", "cancel", id, "--force", *flags)
        self.reaches(id, "cancelled", untaken_count=1)

    @for_each_kind
    def test_each_checkpoint_says_that_the_cluster_runs_its_workflow(self, kind):
        id = self.start(kind, "account", 0)
        for deposit, checkpoint in (1, "checkpoint"), (2, "1/checkpoint"):
            workflow.signal(self.client, id, "deposit", deposit)
            self.reaches(id, "waiting", input=2 * deposit - 1)
            self.assertIs(json.loads(self.client.by_id(id, checkpoint).data)["started"], True)

    @for_each_kind
    def test_a_parent_awaits_children_in_the_other_language(self, kind):
        prefix = KINDS[KINDS.index(kind) - 1] + "/"
        id = f"{kind}/parent/1"
        workflow.start(self.client, taken := f"{prefix}double/{id}/taken", 0)
        workflow.start(self.client, id, prefix)
        refusal = f"{taken} had already been started, so it can't be a child"
        self.assertEqual(self.result(id), [True, 44, "no number", refusal])
        self.assertEqual(self.result(f"{prefix}double/{id}/alone"), 2)

    def test_a_workflow_with_its_own_process_awaits_a_child_that_is_forced_to_end(self):
        def parent(context, _):
            return context.child("node/ship/forced")

        names = self.cluster.names
        flags = "--endpoint", names["tls0"], "--ca", names["ca"], "--token", names["token"]
        with ThreadPoolExecutor() as threads:
            waiting = threads.submit(workflow.run, self.client, "effects/parent", parent)
            eventually(lambda: workflow.show(self.client, "node/ship/forced"))
            command("workflows", "cancel", "node/ship/forced", "--force", *flags)
            self.assertIsInstance(waiting.exception(), workflow.ChildCancelled)

    @for_each_kind
    def test_only_a_signed_call_runs_a_workflow(self, kind):
        id = f"{kind}/swallowing/by hand"
        self.client.append(id, '{"value": null}', id="input")
        call, other_key = self.call(kind, id), self.client.call(metalog.request.function_keys("other/"))[0]
        for signature in (
            "",
            "v1=",
            "v1=" + "0" * 64,
            "\xe9",
            "v1=" + hmac.digest(other_key, call, "sha256").hex(),
        ):
            self.assertEqual(self.post(kind, call, signature), (401, None))
        for body in (
            b"",
            b"[]",
            b"\xff",
            b'{"id": 1}',
            self.call("other", id),
            self.call(kind, id + "x" * 255),
        ):
            self.assertEqual(self.post(kind, body), (400, None))
        self.assertEqual(self.post(kind, self.call(kind, f"{kind}/unknown/1")), (404, None))
        self.assertEqual(self.post(kind, b"", method="GET"), (405, None))
        self.assertEqual(self.post(kind, call.ljust((16 << 10) + 1)), (413, None))
        self.assertEqual(len(list(self.client.records(id))), 1)
        self.assertEqual(self.post(kind, call), (200, None))
        self.assertEqual(workflow.show(self.client, id).events, ["go"])

    def test_only_a_history_that_is_gone_is_given_up(self):
        for kind in KINDS:
            self.client.append(f"{kind}/ship/trimmed", "{}", id="input")
            last = self.client.append(f"{kind}/account/trimmed", "{}", id="input").seq
            checkpoint = '{"value": 5, "round": 1, "workflow_format": 2}'
            self.client.append(f"{kind}/account/trimmed", checkpoint, id="checkpoint")
            self.client.trim(last + 1)
            for id in ("ship/trimmed", "ship/never begun"):
                self.assertEqual(self.post(kind, self.call(kind, f"{kind}/{id}")), (410, "gone"))
            self.assertRaises(metalog.Trimmed, workflow.start, self.client, f"{kind}/ship/trimmed")
            self.assertEqual(self.post(kind, self.call(kind, f"{kind}/account/trimmed")), (200, None))
            self.reaches(f"{kind}/account/trimmed", "waiting", input=5)
