"""docs/workflows.md: "`patched` is false in a workflow that had already passed this point".
docs/managing-workflows.md: in a forced restart, steps "whose outcome is unknown keep" their keys. The bank
takes a charge, but its answer is lost, and the workflow fails. A deploy replaces that step under `patched`,
and the workflow is restarted by force. The bank must have one charge, or the restart must be refused.
--control: nothing is patched.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import MetalogError, workflow

PYTHON = """
async def ship(context, id):
    async def charge(key):
        await bank("charge", key, id)
        if context.id == id:
            raise TimeoutError("the bank's answer was lost")
    await context.step("charge with tax" if IS_NEW and context.patched("tax") else "charge", charge,
        attempts=1)
"""
TYPESCRIPT = """
async function ship(context, id) {
  const charge = async (key) => {
    await bank("charge", key, id);
    if (context.id === id) throw new Error("the bank's answer was lost");
  };
  await context.step(IS_NEW && context.patched("tax") ? "charge with tax" : "charge", charge,
      { attempts: 1 });
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        source, id = TYPESCRIPT if sdk == "ts" else PYTHON, f"{sdk}/ship/1"
        w.serve(sdk, source.replace("IS_NEW", "0"))
        w.start(id, id)
        given(until(lambda id=id: w.has_ended(id), 30) and w.bank.effects(id) == ["charge"], w.describe(id))
        w.serve(sdk, source.replace("IS_NEW", "0" if CONTROL else "1"))
        try:
            copy = workflow.restart(w.client, id, force=True)
        except MetalogError as error:
            findings.append((sdk, True, f"refused: {error}"))
            continue
        given(
            until(lambda copy=copy: w.has_ended(copy) or w.show(copy).state == "retrying", 30),
            w.describe(copy),
        )
        findings.append((sdk, w.bank.effects(id) == ["charge"], f"the bank has {w.bank.keys(id)}"))
    finish(findings)
