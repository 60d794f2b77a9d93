"""Short stories about the workflows of drivers/story_workflows.py and .js. The test is the dispatcher.

| option of a call | means |
| --- | --- |
| `fails` | The bank fails each of these requests once. |
| `holds` | By a request to the bank, the gate at which it waits. |
| `stalls` | Pairs of a request ID's part and a gate. The next such append waits there, as if frozen. |
| `freeze` | A number and a gate. From that append or request to the bank on, all wait there. |
| `code` | The version of the workflow's code. |
| `check` | A prefix. In place of the call, `workflow.check` replays those workflows. |
| `fields` | They replace those of the dispatcher's call. |
"""

import functools
import hmac
import json
import os
import time

import metalog
from metalog import workflow
from test_conformance import COMMANDS
from watching import PATIENCE_S
from workflow_checks import WithDrivers

CONCURRENT = ("asyncio", "node")


def story(*kinds):
    """Tells it with each SDK, and gives it a workflow's ID."""

    def decorate(test):
        @functools.wraps(test)
        def with_each(self):
            for self.kind in kinds or COMMANDS:
                with self.subTest(self.kind):
                    test(self, f"{self.kind}/{test.__name__}"[:100])

        return with_each

    return decorate


class Gate:
    def __init__(self, client):
        self.client, self.tag = client, f"gate/{os.urandom(8).hex()}"

    def await_run(self):
        """False if a run that was to freeze has ended first."""
        return not self.client.read(f"{self.tag}/reached", wait=PATIENCE_S).records[0].data

    def open(self):
        self.client.append(self.tag, "", hold=True)


class Stories(WithDrivers):
    def begin_call(self, id, name, fields=(), **options):
        """Gives a function that waits for the answer."""
        usual = {"time": int(time.time() * 1000), "timeout_ms": 600_000}
        call = json.dumps({"id": id, "prefix": "", **usual, **dict(fields)})
        key = self.client.call(metalog.request.function_keys(""))[0]
        signature = "v1=" + hmac.digest(key, call.encode(), "sha256").hex()
        return self.begin(
            self.kind, id, {"do": "story", "name": name, "call": call, "signature": signature} | options
        )

    def call(self, id, name, status=200, **options):
        answer = self.begin_call(id, name, **options)()
        self.assertEqual(answer["status"], status, answer["text"])
        return answer

    def misfits(self, prefix, name, **options):
        """The check must neither write nor call anything."""
        tail = self.client.tail()
        answer = self.begin_call(prefix, name, check=prefix, **options)()
        self.assertEqual((answer["calls"], list(self.client.records(prefix=prefix, after=tail))), ([], []))
        return answer["misfits"]

    def begin_with(self, id, name, input=None, **options):
        self.assertTrue(workflow.start(self.client, id, input))
        return self.call(id, name, **options)

    @property
    def outcome(self):
        """What stalls a step's record, and not its claim. Python's driver also looks at the data."""
        return "step/" if self.kind == "node" else '"in_step"'

    def stalled(self, id, name, *parts, **options):
        """Begins a call, and gives the gates at which its appends wait. The first has been reached."""
        gates = [Gate(self.client) for _ in parts]
        stalls = [[part, gate.tag] for part, gate in zip(parts, gates, strict=True)]
        answer = self.begin_call(id, name, stalls=stalls, **options)
        gates[0].await_run()
        return answer, *gates

    def held(self, id, name, what, **options):
        """Begins a call, up to this request to the bank. Gives a function that lets it finish."""
        gate = Gate(self.client)
        answer = self.begin_call(id, name, holds={what: gate.tag}, **options)
        gate.await_run()
        return lambda: gate.open() or answer()

    def signal(self, id, event, value=None, name=None):
        self.assertTrue(workflow.signal(self.client, id, event, value, id=name))

    def trim(self, forget=False):
        self.client.trim(self.client.append("filler", "").seq + 1, forget=forget)
        self.client.append("filler", "")  # Its answer renews the client's date.

    def books(self, id):
        return [record.data.decode() for record in self.client.records(f"bank/{id}")]

    def ids(self, id):
        return [record.id for record in self.client.records(id)]

    def assert_ends(self, id, state="completed", result=None):
        status = workflow.show(self.client, id)
        self.assertEqual((status.state, status.result), (state, result), status.error)
        return status
