"""In a rolling deploy, new code leaves the charge to a child, under `patched`. Its process dies just after it
has started the child, and the next call reaches old code. "Old and new code may serve side by side", and "a
run must reach every child in its history". So old code must not charge as well. It may stop until new code is
back.

In the control the child has `cancellable=True`, which gives its start a claim.
"""

from kit.case import CONTROL, finish, given, until
from kit.proxies import Link
from kit.workflows import World, sdks

PYTHON = """
async def bill(context, order):
    await context.step("charge", lambda key: bank("charge", key, order))
async def ship(context, marked):
    if NEW and context.patched("bill apart"):
        await context.child(context.id.replace("ship", "bill"), context.id, cancellable=marked or None)
    else:
        await context.step("charge", lambda key: bank("charge", key, context.id))
"""
TS = """
async function bill(context, order) { await context.step("charge", (key) => bank("charge", key, order)); }
async function ship(context, marked) {
  if (NEW && context.patched("bill apart"))
    await context.child(context.id.replace("ship", "bill"), context.id, { cancellable: marked || undefined });
  else await context.step("charge", (key) => bank("charge", key, context.id));
}
"""


def serve(sdk, is_new, **more):
    return w.serve(sdk, f"const NEW = {is_new};{TS}" if sdk == "ts" else f"NEW = {is_new}{PYTHON}", **more)


def try_with(sdk):
    id, child, link = f"{sdk}/ship/1", f"{sdk}/bill/1", Link(w.addresses[0])
    dying, old, new = serve(sdk, 1, endpoint=link.address), serve(sdk, 0), serve(sdk, 1)
    turns = [dying, old]
    w.route = lambda whose, *call: w.forward(turns.pop(0) if whose == id and turns else new, *call)
    died = link.on_request(b"patch/bill apart", lambda: dying.kill() or Link.DROP)
    w.start(id, CONTROL)
    given(died.wait(30), "the first run didn't get to its patch")
    until(lambda: w.has_ended(id) and (w.has_ended(child) or not w.show(child)), 30)
    books = w.bank.effects(id)
    return sdk, books == ["charge"], f"it is {w.describe(id)}, and the bank has {books}"


with World() as w:
    finish([try_with(sdk) for sdk in sdks("py", "aio", "ts")])
