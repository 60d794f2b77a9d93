"""docs/cancelling.md: a cancelled workflow compensates for what it has done, and ends. One order is so large
that its workflow's result, or its child's input, is past 1 MiB, so each run fails after the charge. An
operator cancels it. Right: it ends, and the charge is refunded. --control: the large value is a step's
result.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def order(context, where):
    await context.step("charge", lambda key: bank("charge", key, context.id),
                       undo=lambda key, _: bank("refund", key, context.id))
    invoice = "x" * 1_100_000
    if where == "step":
        await context.step("invoice", lambda key: invoice)
    if where == "child":
        await context.child(context.id + "/print", invoice, cancellable=True)
    return invoice
"""
TYPESCRIPT = """
async function order(context, where) {
  await context.step("charge", (key) => bank("charge", key, context.id),
    { undo: (key) => bank("refund", key, context.id) });
  const invoice = "x".repeat(1_100_000);
  if (where === "step") await context.step("invoice", () => invoice);
  if (where === "child") await context.child(context.id + "/print", invoice, { cancellable: true });
  return invoice;
}
"""

with World(set="dispatcher.timeout=3s") as w:
    ids = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
        for where in ["step"] if CONTROL else ["result", "child"]:
            w.start(id := f"{sdk}/order/{where}", where)
            given(until(lambda: w.show(id).error), w.describe(id))
            workflow.cancel(w.client, id)
            ids.append(id)
    until(lambda: all(map(w.has_ended, ids)), 30)
    finish(
        [
            (id, w.bank.effects(id) == ["charge", "refund"], f"{w.describe(id)}; {w.bank.effects(id)}")
            for id in ids
        ]
    )
