"""A workflow charges, and then reserves stock with `context.apply` and an undo. The reducer raises, so the
operation never counts. Then the workflow is cancelled. Right: it ends, and the charge is refunded.
--control: the reducer returns its refusal.
"""

from kit.case import CONTROL, TS_SDK, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
def reducer(left, count):
    if count > left and not %r:
        raise ValueError("out of stock")
    return (left, False) if count > left else (left - count, True)
async def ship(context, _):
    stock = metalog.State(client, "stock/", reducer, initial=0)
    await context.step(
        "charge", lambda key: bank("charge", key, context.id),
        undo=lambda key, _: bank("refund", key, context.id)
    )
    await context.apply("reserve", stock, "leeds", 3, undo=lambda key, done: None)
    await context.wait_for("customs")
"""

TYPESCRIPT = """
const { State } = await import(%r);
function reducer(left, count) {
  if (count > left && !%s) throw new RangeError("out of stock");
  return count > left ? [left, false] : [left - count, true];
}
async function ship(context) {
  const stock = new State(client, "stock/", reducer, { initial: 0 });
  const undo = (key) => bank("refund", key, context.id);
  await context.step("charge", (key) => bank("charge", key, context.id), { undo });
  await context.apply("reserve", stock, "leeds", 3, { undo: () => null });
  await context.waitFor("customs");
}
"""

with World(set="dispatcher.timeout=3s") as w:
    ids = {sdk: f"{sdk}/ship/1" for sdk in sdks("py", "aio", "ts")}
    for sdk, id in ids.items():
        w.serve(sdk, TYPESCRIPT % (TS_SDK, str(CONTROL).lower()) if sdk == "ts" else PYTHON % CONTROL)
        w.start(id)
    for id in ids.values():
        given(until(lambda id=id: w.show(id).state in ("retrying", "waiting"), 30), w.describe(id))
        given(workflow.cancel(w.client, id, "the customer gave up"), "it wasn't cancelled")
    until(lambda: all(map(w.has_ended, ids.values())), 45)
    finish(
        [
            (
                sdk,
                w.bank.effects(id) == ["charge", "refund"],
                f"the bank has {w.bank.effects(id)}: {w.describe(id)}",
            )
            for sdk, id in ids.items()
        ]
    )
