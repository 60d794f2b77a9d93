"""A cancellation happens once ("A workflow can be cancelled once"). A subscription that is cancelled
refunds, and goes on through a checkpoint to wait for the goods to come back. After a trim the same cancel
is sent again, as by a queue that delivers twice. There must be one refund. The bank honours keys.
--control: no trim between the two cancels.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def subscription(context, state):
    try:
        if state == "new":
            await context.step("charge", lambda key: bank("charge", key, context.id))
        await context.wait_for("renew" if state == "new" else "returned")
        return "closed"
    except workflow.Cancelled:
        await context.step("refund", lambda key: bank("refund", key, context.id))
        return workflow.Checkpoint("awaiting the return")
"""
TS = """
async function subscription(context, state) {
  try {
    if (state === "new") await context.step("charge", (key) => bank("charge", key, context.id));
    await context.waitFor(state === "new" ? "renew" : "returned");
    return "closed";
  } catch (error) {
    if (!(error instanceof workflow.Cancelled)) throw error;
    await context.step("refund", (key) => bank("refund", key, context.id));
    return new workflow.Checkpoint("awaiting the return");
  }
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/subscription/1"
        w.start(id, "new")
        w.await_waiting(id, "renew")
        given(workflow.cancel(w.client, id, "by the customer"), "the cancel was refused")
        w.await_waiting(id, "returned")
        if not CONTROL:
            w.trim()
        workflow.cancel(w.client, id, "by the customer")
        time.sleep(1)
        w.signal(id, "returned")
        given(until(lambda id=id: w.has_ended(id)), f"it didn't end: {w.describe(id)}")
        findings.append(
            (sdk, w.bank.effects(id) == ["charge", "refund"], f"the bank booked {w.bank.effects(id)}")
        )
    finish(findings)
