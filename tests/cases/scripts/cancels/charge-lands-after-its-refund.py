"""On cancel, running steps finish and return their results before `Cancelled` is raised. This is the
example of docs/cancelling.md. The charge is slow, well within the function's timeout. The
engine that made the call is killed and started again, and the shipment is cancelled. No run dies. The bank
honours keys, and a refund of nothing does nothing. The customer must not stay charged: the refund must
follow the charge, or there must be no charge. --control: the engine isn't killed.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, _):
    try:
        await context.step("charge", lambda key: bank("charge", key, context.id))
        await context.wait_for("customs")
    except workflow.Cancelled:
        await context.step("refund", lambda key: bank("refund", key, context.id))
        raise
"""
TS = """
async function ship(context) {
  try {
    await context.step("charge", (key) => bank("charge", key, context.id));
    await context.waitFor("customs");
  } catch (error) {
    if (error instanceof workflow.Cancelled)
        await context.step("refund", (key) => bank("refund", key, context.id));
    throw error;
  }
}
"""
with World() as w:
    ids, gates = {sdk: f"{sdk}/ship/1" for sdk in sdks("py", "aio", "ts")}, []
    for sdk, id in ids.items():
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        gates.append(w.bank.delay("charge", id))
        w.start(id)
        gates[-1].await_it("the charge")
        given(workflow.cancel(w.client, id), "the cancel was refused")
    if not CONTROL:
        w.kill(*w.nodes("engine"))
        w.run("up")
    until(lambda: all("refund" in w.bank.effects(id) for id in ids.values()), 12)
    for gate in gates:
        gate.open()
    given(until(lambda: all(map(w.has_ended, ids.values())), 80), "they didn't end")
    time.sleep(1)
    finish(
        [
            (
                sdk,
                w.bank.effects(id)[-1:] != ["charge"],
                f"the bank booked {w.bank.effects(id)}, and the shipment is {w.show(id).state}",
            )
            for sdk, id in ids.items()
        ]
    )
