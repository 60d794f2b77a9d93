"""docs/managing-workflows.md: in a forced restart, steps "whose outcome is unknown keep" their keys. The step
"pay" calls the step "charge" inside it. The bank takes the charge, but its answers are lost, so "pay" uses up
its attempts and the workflow fails. After a forced restart the bank must have one charge, or the restart must
be refused. --control: the charge is the outer step's own call.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import MetalogError, workflow

PYTHON = """
async def ship(context, is_nested):
    async def charge(key):
        await bank("charge", key, context.id.partition("~")[0])
        if "~" not in context.id:
            raise TimeoutError("the bank's answer was lost")
    async def pay(key):
        return await (context.step("charge", charge, retries=0) if is_nested else charge(key))
    await context.step("pay", pay, attempts=2)
"""
TYPESCRIPT = """
async function ship(context, isNested) {
  const charge = async (key) => {
    await bank("charge", key, context.id.split("~")[0]);
    if (!context.id.includes("~")) throw new Error("the bank's answer was lost");
  };
  const pay = (key) => (isNested ? context.step("charge", charge, { retries: 0 }) : charge(key));
  await context.step("pay", pay, { attempts: 2 });
}
"""
with World(set="dispatcher.timeout=3s") as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
        w.start(id := f"{sdk}/ship/1", not CONTROL)
        given(until(lambda: w.has_ended(id), 30) and w.show(id).state == "failed", w.describe(id))
        given(w.bank.effects(id) == ["charge"], f"before the restart: {w.bank.keys(id)}")
        try:
            copy = workflow.restart(w.client, id, force=True)
        except MetalogError as error:
            findings.append((sdk, True, f"refused: {error}"))
            continue
        given(until(lambda copy=copy: w.has_ended(copy), 30), w.describe(copy))
        findings.append((sdk, w.bank.effects(id) == ["charge"], f"the bank has {w.bank.keys(id)}"))
    finish(findings)
