"""docs/workflows.md: `context.start` "returns false if something else had started it". Each order starts its
customer's welcome workflow, so that only the first one has an effect. That workflow has completed, and a
retention has since trimmed it. Right, as in 0.4.0: the next order gets false, and is shipped.

In the control nothing is trimmed.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def welcome(context, _):
    pass
async def order(context, _):
    call = lambda what: lambda key, *_: bank(what, key, context.id)
    await context.step("charge", call("charge"), undo=call("refund"))
    await context.start("py/welcome/ada")
    await context.step("ship", call("ship"))
"""
TYPESCRIPT = """
async function welcome(context) {}
async function order(context) {
  const call = (what) => (key) => bank(what, key, context.id);
  await context.step("charge", call("charge"), { undo: call("refund") });
  await context.start("ts/welcome/ada");
  await context.step("ship", call("ship"));
}
"""

with World() as w:
    findings = []
    for sdk in sdks("py", "ts"):
        w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
        w.start(f"{sdk}/order/1")
        for id in f"{sdk}/order/1", f"{sdk}/welcome/ada":
            given(until(lambda id=id: w.has_ended(id)), w.describe(id))
        if not CONTROL:
            w.trim()
        w.start(id := f"{sdk}/order/2")
        until(lambda id=id: w.has_ended(id))
        effects = w.bank.effects(id)
        findings.append((sdk, effects == ["charge", "ship"], f"it is {w.describe(id)}, with {effects}"))
    finish(findings)
