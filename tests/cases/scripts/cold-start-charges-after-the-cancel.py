"""The manual: a cancel stops a step that no run can be making. A function's host takes 1.2 s to start, and
no call is repeated. The bank declines the charge, the run fails, and the workflow is cancelled. The bank then
works again, and must book no charge. --control: the host takes 0.1 s.
"""

import json
import threading
import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, order):
    await context.step("charge", lambda key: bank("charge", key, context.id), cancellable=True)
"""
TS = """
async function ship(context) {
  await context.step("charge", (key) => bank("charge", key, context.id), { cancellable: true });
}
"""
first_calls = {}  # By workflow: "its run has failed" and "it is cancelled".


class Cold(World):
    def _balance(self, headers, body):
        if not (events := first_calls.pop(json.loads(body)["id"], None)):
            return World._balance(self, headers, body)
        time.sleep(0.1 if CONTROL else 1.2)
        answer = World._balance(self, headers, body)
        events[0].set()
        events[1].wait()
        return answer


with Cold() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/ship/1"
        failed, cancelled = first_calls[id] = threading.Event(), threading.Event()
        w.bank.fail("charge", id, 1000)
        w.start(id)
        given(failed.wait(30), "the run didn't fail")
        given(workflow.cancel(w.client, id), "the cancel was refused")
        w.bank.fail("charge", id, 0)
        cancelled.set()
        given(until(lambda id=id: w.has_ended(id)), f"{w.describe(id)}")
        booked = w.bank.effects(id)
        findings.append((sdk, not booked, f"{w.describe(id)}, and the bank booked {booked}"))
    finish(findings)
