"""CHANGELOG.md: "Each call is now recorded first", and "code that lacks the step halts rather than repeat its
effect". A charge has its effect, and its answer times out. A deploy then renames the step. With the step's
own key, the bank must book it once: the workflow may halt. --control: the deploy keeps the name.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, _):
    async def charge(key):
        await bank("charge", key, context.id)
        if %d: raise TimeoutError()
    await context.step("%s", charge)
"""
TYPESCRIPT = """
async function ship(context) {
  async function charge(key) {
    await bank("charge", key, context.id);
    if (%d) throw new Error("no answer");
  }
  await context.step("%s", charge);
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        source, id = TYPESCRIPT if sdk == "ts" else PYTHON, f"{sdk}/ship/1"
        w.serve(sdk, source % (True, "charge"))
        first_run = w.allow_one_run(id)
        w.start(id)
        first_run.await_it("the first run's end")
        w.serve(sdk, source % (False, "charge" if CONTROL else "bill"))
        first_run.open()
        until(lambda id=id: w.has_ended(id) or "HistoryMismatch" in w.describe(id), 30)
        booked = w.bank.effects(id)
        findings.append((sdk, booked == ["charge"], f"it is {w.describe(id)}, and the bank booked {booked}"))
    finish(findings)
