"""A name that is used twice fails with an error that says so. A step's function buys a label with an inner
step called "pay". Later the shipment charges the customer with a step of that name too. Another workflow
buys three labels in a loop, each with that inner step. Each workflow must stay halted with the error, or
else call every function. --control: the inner steps have names of their own.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, _):
    async def buy_label(key):
        return await context.step("INNER", lambda key: bank("pay the carrier", key, context.id))
    await context.step("label", buy_label)
    receipt = await context.step("pay", lambda key: bank("charge the customer", key, context.id))
    await context.step("deliver", lambda key: bank("deliver", key, context.id))
    return receipt
async def labels(context, _):
    async def buy_label(n):
        return await context.step(INDEXED, lambda key: bank(f"label {n}", key, context.id))
    return [await context.step(f"label {n}", lambda key: buy_label(n)) for n in range(3)]
"""
TS = """
async function ship(context) {
  await context.step("label", () => context.step("INNER", (key) => bank("pay the carrier", key, context.id)));
  const receipt = await context.step("pay", (key) => bank("charge the customer", key, context.id));
  await context.step("deliver", (key) => bank("deliver", key, context.id));
  return receipt;
}
async function labels(context) {
  const buyLabel = (n) => context.step(INDEXED, (key) => bank(`label ${n}`, key, context.id));
  const labels = [];
  for (const n of [0, 1, 2]) labels.push(await context.step(`label ${n}`, () => buyLabel(n)));
  return labels;
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        source = (TS if sdk == "ts" else PYTHON).replace("INNER", "postage" if CONTROL else "pay")
        w.serve(sdk, source.replace("INDEXED", '["pay 0", "pay 1", "pay 2"][n]' if CONTROL else '"pay"'))
        w.start(id := f"{sdk}/ship/1")
        w.start(loop := f"{sdk}/labels/1")
        until(lambda: w.has_ended(id) and w.has_ended(loop), 8)
        given(w.calls[id], "the function was never called")
        booked = w.bank.effects(id)
        findings.append(
            (
                sdk,
                "deliver" not in booked or "charge the customer" in booked,
                f"after {w.calls[id]} calls the bank booked {booked}, and the shipment is {w.describe(id)}",
            )
        )
        status = w.show(loop)
        findings.append(
            (
                f"{sdk} loop",
                status.state != "completed" or len(set(status.result)) == 3,
                f"the carrier sold {w.bank.effects(loop)}, and the workflow is {w.describe(loop)}",
            )
        )
    finish(findings)
