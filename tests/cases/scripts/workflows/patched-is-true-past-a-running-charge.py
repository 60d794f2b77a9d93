"""A deploy lowers a price under `patched`, and its restart kills a run that has charged the old price and has
yet to record that. The workflow had passed the patch, as its open claim shows, so `patched` must be false.
When the parcel comes back, the refund must be what was charged.

In the control the charge is recorded before the deploy.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, _):
    price = 60 if NEW and context.patched("lower price") else 100
    async def charge(key):
        await bank(f"charge {price}", key, context.id)
        await bank("answer", key, context.id)
    await context.step("charge", charge)
    await context.wait_for("returned")
    await context.step("refund", lambda key: bank(f"refund {price}", key, context.id))
"""
TS = """
async function ship(context) {
  const price = NEW && context.patched("lower price") ? 60 : 100, { id } = context;
  await context.step("charge", (key) => bank(`charge ${price}`, key, id).then(() => bank("answer", key, id)));
  await context.waitFor("returned");
  await context.step("refund", (key) => bank(`refund ${price}`, key, id));
}
"""


def serve(sdk, is_new):
    return w.serve(sdk, f"const NEW = {is_new};{TS}" if sdk == "ts" else f"NEW = {is_new}{PYTHON}")


def try_with(sdk):
    id, old = f"{sdk}/ship/1", serve(sdk, 0)
    gate = w.bank.delay("answer", id)
    w.start(id)
    gate.await_it("the charge")
    if CONTROL:
        gate.open()
        w.await_waiting(id)
    serve(sdk, 1)
    old.kill()
    gate.open()
    w.signal(id, "returned")
    until(lambda: w.has_ended(id), 30)
    books = w.bank.effects(id)
    return sdk, books == ["charge 100", "refund 100"], f"it is {w.describe(id)}, and the bank has {books}"


with World() as w:
    finish([try_with(sdk) for sdk in sdks("py", "aio", "ts")])
