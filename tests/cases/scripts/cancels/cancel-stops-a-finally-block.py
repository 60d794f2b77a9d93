"""A workflow reserves money, ships, and frees the reservation in `finally`, with no `cancellable`. It is
cancelled while it ships. The money must be freed.
--control: it is cancelled at a wait in the `try` block.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, control):
    await context.step("reserve", lambda key: bank("reserve", key, context.id))
    try:
        await context.step("ship", lambda key: bank("ship", key, context.id))
        if control:
            await context.wait_for("customs")
    finally:
        await context.step("free", lambda key: bank("free", key, context.id))
"""
TS = """
async function ship(context, control) {
  const book = (what) => context.step(what, (key) => bank(what, key, context.id));
  await book("reserve");
  try {
    await book("ship");
    if (control) await context.waitFor("customs");
  } finally {
    await book("free");
  }
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/ship/1"
        slow = w.bank.delay("ship", id)
        w.start(id, CONTROL)
        slow.await_it("the shipping")
        given(workflow.cancel(w.client, id), "the cancel was refused")
        slow.open()
        given(until(lambda id=id: w.has_ended(id)), f"it didn't end: {w.describe(id)}")
        booked = w.bank.effects(id)
        findings.append((sdk, "free" in booked, f"{w.describe(id)}, and the bank booked {booked}"))
    finish(findings)
