"""docs/workflows.md: `context.cancelled` "says whether a cancel has reached the workflow". An order is
charged, prints 120 labels and ships, all in plain steps. Its `finally` refunds if `context.cancelled`. A
cancel comes at the first label, and stops nothing. Right, and what 0.4.0 does: it isn't both shipped and
refunded.

--control: there are 90 labels.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, labels):
    call = lambda what: lambda key: bank(what, key, context.id)
    await context.step("charge", call("charge"))
    try:
        await context.wait_for("packed")
        await context.step("label", call("label"))
        for n in range(1, labels):
            await context.step(f"label {n}", lambda key: None)
        await context.step("ship", call("ship"))
    finally:
        if context.cancelled:
            await context.step("refund", call("refund"))
"""
TS = """
async function ship(context, labels) {
  const call = (what) => (key) => bank(what, key, context.id);
  await context.step("charge", call("charge"));
  try {
    await context.waitFor("packed");
    await context.step("label", call("label"));
    for (let n = 1; n < labels; n++) await context.step(`label ${n}`, () => null);
    await context.step("ship", call("ship"));
  } finally {
    if (context.cancelled) await context.step("refund", call("refund"));
  }
}
"""

with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        label = w.bank.delay("label", id := f"{sdk}/ship/1")
        w.start(id, 90 if CONTROL else 120)
        w.signal(id, "packed")
        given(label.reached.wait(30), w.describe(id))
        given(workflow.cancel(w.client, id), "the cancel was refused")
        label.opened.set()
        given(until(lambda id=id: w.has_ended(id), 30), w.describe(id))
        effects = w.bank.effects(id)
        is_right = ("ship" in effects) != ("refund" in effects)
        findings.append((sdk, is_right, f"it is {w.describe(id)}, with {effects}"))
    finish(findings)
