"""The manual: a cancel stops a step that no run can be making. A function's host takes 1.2 s to start, and
no call is repeated. The bank declines the charge, the run fails, and the workflow is cancelled. The bank then
works again, and must book no charge. --control: the host takes 0.1 s.
"""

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


class Cold(World):
    def route(self, id, headers, body):
        if self.calls[id] == 1:
            time.sleep(0.1 if CONTROL else 1.2)
        return super().route(id, headers, body)


with Cold() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/ship/1"
        retries = w.allow_one_run(id)
        w.bank.fail("charge", id, 1000)
        w.start(id)
        retries.await_it("the first run's end", 30)
        given(any(it.startswith("called/") for it in w.ids(id)), "the run didn't give the charge up")
        given(workflow.cancel(w.client, id), "the cancel was refused")
        w.bank.fail("charge", id, 0)
        retries.open()
        given(until(lambda id=id: w.has_ended(id)), f"{w.describe(id)}")
        booked = w.bank.effects(id)
        findings.append((sdk, not booked, f"{w.describe(id)}, and the bank booked {booked}"))
    finish(findings)
