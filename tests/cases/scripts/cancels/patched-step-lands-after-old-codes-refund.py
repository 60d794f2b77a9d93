"""A refund must not overtake a step that was under way. In a rolling deploy, new code is in a slow step under
a patch when its call times out. The workflow is cancelled, and the next call reaches old code, which refunds.
--control: the next call reaches new code.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, order):
    try:
        await context.step("charge", lambda key: bank("charge", key, context.id))
        if %s and context.patched("fee"):
            await context.step("fee", lambda key: bank("fee", key, context.id))
        await context.wait_for("customs")
    except workflow.Cancelled:
        await context.step("refund", lambda key: bank("refund", key, context.id))
        raise
"""
TS = """
async function ship(context) {
  try {
    await context.step("charge", (key) => bank("charge", key, context.id));
    if (%s && context.patched("fee")) await context.step("fee", (key) => bank("fee", key, context.id));
    await context.waitFor("customs");
  } catch (error) {
    await context.step("refund", (key) => bank("refund", key, context.id));
    throw error;
  }
}
"""
with World(set="dispatcher.timeout=2s") as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        source, id = TS if sdk == "ts" else PYTHON, f"{sdk}/ship/1"
        next_code = w.serve(sdk, source % int(CONTROL))
        new_code = w.serve(sdk, source % 1)
        slow = w.bank.delay("fee", id)
        w.start(id)
        slow.await_it("the fee")
        w.routes[sdk] = next_code
        given(workflow.cancel(w.client, id), "the cancel was refused")
        until(lambda id=id: w.has_ended(id) or "Mismatch" in w.describe(id), 10)
        slow.open()
        w.routes[sdk] = new_code
        given(until(lambda id=id: w.has_ended(id) and "fee" in w.bank.effects(id)), w.describe(id))
        booked = w.bank.effects(id)
        findings.append((sdk, booked == ["charge", "fee", "refund"], f"the bank booked {booked}"))
    finish(findings)
