"""A delivery fails, and its handler waits for the parcel's return before it refunds. Then the workflow is
cancelled. With `cancellable=False` on that wait, as the guide advises, the refund must still be made.
--control: no cancel.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
def refuse(key):
    raise workflow.TerminalError("refused")
async def ship(context, _):
    await context.step("charge", lambda key: bank("charge", key, context.id), cancellable=True)
    try:
        await context.step("deliver", refuse, cancellable=True)
    except workflow.TerminalError:
        await context.wait_for("returned", cancellable=False)
        await context.step("refund", lambda key: bank("refund", key, context.id))
"""
TS = """
async function ship(context) {
  await context.step("charge", (key) => bank("charge", key, context.id), { cancellable: true });
  try {
    await context.step("deliver", () => { throw new workflow.TerminalError("refused"); },
                       { cancellable: true });
  } catch {
    await context.waitFor("returned", { cancellable: false });
    await context.step("refund", (key) => bank("refund", key, context.id));
  }
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        w.start(id := f"{sdk}/ship/1")
        w.await_waiting(id, "returned")
        given(CONTROL or workflow.cancel(w.client, id), "it wasn't cancelled")
        w.signal(id, "returned")
        given(until(lambda id=id: w.has_ended(id), 60), w.describe(id))
        booked = w.bank.effects(id)
        findings.append((sdk, booked == ["charge", "refund"], f"the bank booked {booked}"))
    finish(findings)
