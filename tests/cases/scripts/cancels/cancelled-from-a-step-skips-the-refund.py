"""Once the workflow has got `Cancelled`, later operations work. A shipment has charged. One step waits for
the result of a booking workflow, beside a wait for a signal. The operator cancels both workflows, first the
shipment. The step's function passes on the booking's `Cancelled`, as the SDKs provide for. The shipment
catches `Cancelled`, and its refund must run. To get `ChildCancelled` instead would be right too. --control:
the booking isn't cancelled, and finishes.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def booking(context, _):
    return await context.wait_for("confirmed")
async def ship(context, booking):
    await context.step("charge", lambda key: bank("charge", key, context.id))
    try:
        await asyncio.gather(context.step("booked", lambda key: workflow.result_async(client, booking)),
            context.wait_for("packed"))
    except workflow.Cancelled:
        await context.step("refund", lambda key: bank("refund", key, context.id))
        raise
    except workflow.ChildCancelled:
        return "the booking was cancelled, which is another matter"
"""
TS = """
async function booking(context) {
  return await context.waitFor("confirmed");
}
async function ship(context, booking) {
  await context.step("charge", (key) => bank("charge", key, context.id));
  try {
    await Promise.all([context.step("booked", () => workflow.result(client, booking)),
        context.waitFor("packed")]);
  } catch (error) {
    if (error instanceof workflow.ChildCancelled) return "the booking was cancelled, which is another matter";
    if (error instanceof workflow.Cancelled)
        await context.step("refund", (key) => bank("refund", key, context.id));
    throw error;
  }
}
"""
with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id, booking = f"{sdk}/ship/1", f"{sdk}/booking/1"
        w.start(booking)
        w.start(id, booking)
        given(until(lambda id=id: "step/charge" in w.ids(id)), "there was no charge")
        time.sleep(0.5)
        given(workflow.cancel(w.client, id), "the cancel was refused")
        time.sleep(0.5)
        given(
            w.signal(booking, "confirmed") if CONTROL else workflow.cancel(w.client, booking),
            "the booking has ended",
        )
        given(status := until(lambda id=id: w.has_ended(id)), f"it didn't end: {w.describe(id)}")
        refund = w.client.by_id(id, "step/refund")
        findings.append(
            (
                sdk,
                w.bank.effects(id) == ["charge", "refund"] or status.state == "completed",
                f"the bank booked {w.bank.effects(id)}, the shipment is {status.state}, and step/refund "
                f"has {refund and refund.data.decode()}",
            )
        )
    finish(findings)
