"""A cancel stops a cancellable step. A subscription waits for a change of plan, until a timeout, and then
charges. The bank is down, so the charge is retried. The customer cancels. The workflow must end as cancelled,
and when the bank is back there must be no charge.
--control: a signal ends the wait, and not its timeout.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def renew(context, plan):
    try:
        plan = await context.wait_for("new plan", timeout=0.5)
    except workflow.WaitTimeout:
        pass
    await context.step("charge", lambda key: bank("charge", key, context.id), cancellable=True)
    return plan
"""
TS = """
async function renew(context, plan) {
  try {
    plan = await context.waitFor("new plan", { timeoutMs: 500 });
  } catch (error) {
    if (!(error instanceof workflow.WaitTimeout)) throw error;
  }
  await context.step("charge", (key) => bank("charge", key, context.id), { cancellable: true });
  return plan;
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/renew/1"
        w.bank.fail("charge", id, 10**6)
        if CONTROL:
            w.signal(id, "new plan", "gold")
        w.start(id, "silver")
        given(until(lambda id=id: w.show(id).state == "retrying"), f"it isn't retried: {w.describe(id)}")
        given(workflow.cancel(w.client, id, "by the customer"), "the cancel was refused")
        until(lambda id=id: w.has_ended(id))
        before = w.describe(id)
        w.bank.fail("charge", id, 0)
        until(lambda id=id: w.has_ended(id), 30)
        saw = f"after the cancel {before}, then {w.describe(id)}, and the bank booked {w.bank.effects(id)}"
        findings.append((sdk, w.show(id).state == "cancelled" and not w.bank.effects(id), saw))
    finish(findings)
