"""A cancel "never stops a compensation", and "`start` and `child` take the option too". A declined order
recalls its parcel by a child with `cancellable=False`, and then refunds by a step with the same mark.
"during": the cancel comes while the child runs. "beside": the cancel comes first, and another branch passes
it on.
--control: the recall is a marked step.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PY = """
def book(context, what, mark):
    return context.step(what, lambda key: bank(what, key, context.id), cancellable=mark)
async def recall(context, parent):
    await context.step("recall", lambda key: bank("recall", key, parent))
async def undo(context, control):
    if control:
        await book(context, "recall", False)
    else:
        await context.child(context.id.split("/")[0] + "/recall/" + context.id, context.id, cancellable=False)
    await book(context, "refund", False)
async def during(context, control):
    await book(context, "charge", True)
    try:
        await context.wait_for("customs", timeout=0.01)
    except workflow.TerminalError:
        await undo(context, control)
        raise
async def beside(context, control):
    async def parcel():
        await book(context, "charge", True)
        try:
            await context.wait_for("customs")
        except workflow.TerminalError:
            await undo(context, control)
            raise
    await asyncio.gather(parcel(), context.wait_for("invoice"))
"""
TS = """
const book = (context, what, cancellable) =>
  context.step(what, (key) => bank(what, key, context.id), { cancellable });
async function recall(context, parent) { await context.step("recall", (key) => bank("recall", key, parent)); }
const undo = async (context, control) => {
  if (control) await book(context, "recall", false);
  else await context.child("ts/recall/" + context.id, context.id, { cancellable: false });
  await book(context, "refund", false);
};
async function during(context, control) {
  await book(context, "charge", true);
  try { await context.waitFor("customs", { timeoutMs: 10 }); }
  catch (error) { await undo(context,
    control); throw error; }
}
async function beside(context, control) {
  const parcel = async () => {
    await book(context, "charge", true);
    try { await context.waitFor("customs"); } catch (error) { await undo(context, control); throw error; }
  };
  await Promise.all([parcel(), context.waitFor("invoice")]);
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PY)
        for name in ("during",) if sdk == "py" else ("during", "beside"):
            ids = [f"{sdk}/{name}/{n}" for n in range(5)]
            for id in ids:
                gate = w.bank.delay("recall", id) if name == "during" else None
                w.start(id, CONTROL)
                gate.await_it("the recall") if gate else w.await_waiting(id)
                given(workflow.cancel(w.client, id), "the cancel was refused")
                if gate:
                    time.sleep(0.2)
                    gate.open()
            given(until(lambda ids=ids: all(map(w.has_ended, ids)), 30), "they didn't all end")
            time.sleep(0.5)
            short = [id for id in ids if "refund" not in w.bank.effects(id)]
            findings.append(
                (f"{sdk} {name}", not short, f"{len(short)} of 5 miss the refund: {w.bank.effects(ids[0])}")
            )
    finish(findings)
