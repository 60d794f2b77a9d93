"""A charge has its effect, its answer is lost, and a deploy then renames the step. With a key that is made
from `context.id`, the bank must book it once, though an operator abandons the claim.
--control: the deploy keeps the name.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, _):
    async def charge(key):
        await bank("charge", f"{context.id} charge", context.id)
        if %d: raise TimeoutError()
    await context.step("%s", charge, retries=0)
"""
TS = """
async function ship(context) {
  async function charge() {
    await bank("charge", `${context.id} charge`, context.id);
    if (%d) throw new Error("no answer");
  }
  await context.step("%s", charge, { retries: 0 });
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        source, id = TS if sdk == "ts" else PYTHON, f"{sdk}/ship/1"
        next_code = w.serve(sdk, source % (False, "charge" if CONTROL else "bill"))
        w.serve(sdk, source % (True, "charge"))
        slow = w.bank.delay("charge", id)
        w.start(id)
        slow.await_it("the charge")
        w.routes[sdk] = next_code
        slow.open()
        if not CONTROL:
            given(until(lambda id=id: list(workflow.list(w.client, id, state="halted")), 60), w.describe(id))
            workflow.retry(w.client, id, abandon_claims=True)
        given(until(lambda id=id: w.has_ended(id), 60), w.describe(id))
        booked = w.bank.effects(id)
        findings.append((sdk, booked == ["charge"], f"the bank booked {booked}"))
    finish(findings)
