"""At a cancel "the steps that are under way finish and return their results", so that "a refund can't
overtake its charge". A shipment charges and prints a label side by side. The charge is slow, well within
the function's timeout, and never fails. The shipment is cancelled, and then the printer answers with a 500.
The bank honours keys, and a refund of nothing does nothing. The customer must not stay charged.
--control: the printer doesn't fail.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, _):
    try:
        await asyncio.gather(
            context.step("charge", lambda key: bank("charge", key, context.id)),
            context.step("label", lambda key: bank("label", key, "printer " + context.id)),
        )
        await context.wait_for("customs")
    except workflow.Cancelled:
        await context.step("refund", lambda key: bank("refund", key, context.id))
        raise
"""
TS = """
async function ship(context) {
  try {
    await Promise.all([
      context.step("charge", (key) => bank("charge", key, context.id)),
      context.step("label", (key) => bank("label", key, "printer " + context.id)),
    ]);
    await context.waitFor("customs");
  } catch (error) {
    if (error instanceof workflow.Cancelled)
      await context.step("refund", (key) => bank("refund", key, context.id));
    throw error;
  }
}
"""
with World(set="dispatcher.timeout=10s") as w:
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
    findings = []
    for sdk in sdks("aio", "ts"):
        id = f"{sdk}/ship/1"
        charge, label = w.bank.delay("charge", id), w.bank.delay("label", f"printer {id}")
        w.bank.fail("label", f"printer {id}", 0 if CONTROL else 4)
        w.start(id)
        charge.await_it("the charge")
        given(workflow.cancel(w.client, id), "the cancel was refused")
        label.open()
        until(lambda id=id: "refund" in w.bank.effects(id))
        charge.open()
        given(until(lambda id=id: w.has_ended(id)), f"it didn't end: {w.describe(id)}")
        time.sleep(0.5)
        booked = w.bank.effects(id)
        findings.append((sdk, booked[-1:] != ["charge"], f"{w.describe(id)}, and the bank booked {booked}"))
    finish(findings)
