"""A cancel is given "at the same point in every run". One branch recalls a parcel by a child with
`cancellable=False`, and then refunds. Another waits for an invoice, and releases a deposit at a cancel.
The cancel comes while the child runs. Right: the workflow ends, with all three effects.
--control: the recall is a step with the same mark.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PY = """
def book(context, what):
    return context.step(what, lambda key: bank(what, key, context.id), cancellable=False)
async def recall(context, parent):
    await context.step("recall", lambda key: bank("recall", key, parent))
async def order(context, control):
    async def parcel():
        if control:
            await book(context, "recall")
        else:
            await context.child("aio/recall/" + context.id, context.id, cancellable=False)
        await book(context, "refund")
    async def deposit():
        try:
            await context.wait_for("invoice")
        except workflow.Cancelled:
            await book(context, "release")
            raise
    await asyncio.gather(parcel(), deposit())
"""
TS = """
const book = (context, what) =>
  context.step(what, (key) => bank(what, key, context.id), { cancellable: false });
async function recall(context, parent) { await context.step("recall", (key) => bank("recall", key, parent)); }
async function order(context, control) {
  const parcel = async () => {
    if (control) await book(context, "recall");
    else await context.child("ts/recall/" + context.id, context.id, { cancellable: false });
    await book(context, "refund");
  };
  const deposit = async () => {
    try { await context.waitFor("invoice"); } catch (error) { await book(context, "release"); throw error; }
  };
  await Promise.all([parcel(), deposit()]);
}
"""
with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PY)
        id = f"{sdk}/order/1"
        gate = w.bank.delay("recall", id)
        w.start(id, CONTROL)
        gate.await_it("the recall")
        given(workflow.cancel(w.client, id), "the cancel was refused")
        time.sleep(1)
        gate.open()
        ended = until(lambda id=id: w.has_ended(id))
        effects = w.bank.effects(id)
        findings.append((sdk, bool(ended) and len(effects) == 3, f"{effects}, {w.describe(id)}"))
    finish(findings)
