"""If old code takes its path before the new one has recorded a step there, the workflow loses the patch. New
code has a quote in cents under a patch, and old code in euros, under the same name. The new step fails, and
the deploy is rolled back. Old code records 25 euros, and waits. The mended new code must charge 2,500 cents.
--control: the faulty deploy never sees the workflow.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def quote_in_cents(key, id):
    await bank("quote", key, id)
    return 2500
async def ship(context, order):
    if %s and context.patched("cents"):
        cents = await context.step("quote", lambda key: quote_in_cents(key, context.id))
    else:
        cents = 100 * await context.step("quote", lambda key: 25)
    await context.wait_for("customs")
    await context.step("charge", lambda key: bank(f"charge {cents}", key, context.id))
"""
TS = """
async function ship(context) {
  const cents =
    %s && context.patched("cents")
      ? await context.step("quote", (key) => bank("quote", key, context.id).then(() => 2500))
      : 100 * (await context.step("quote", () => 25));
  await context.waitFor("customs");
  await context.step("charge", (key) => bank(`charge ${cents}`, key, context.id));
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        source, id = TS if sdk == "ts" else PYTHON, f"{sdk}/ship/1"
        new_code, old_code = w.serve(sdk, source % 1), w.serve(sdk, source % 0)
        w.routes[sdk] = old_code if CONTROL else new_code
        w.bank.fail("quote", id, 10**6)
        w.start(id)
        given(CONTROL or until(lambda id=id: w.bank.calls["quote", id], 30), "the new step wasn't tried")
        w.routes[sdk] = old_code
        w.await_waiting(id, "customs")
        w.routes[sdk] = new_code
        w.signal(id, "customs")
        given(until(lambda id=id: w.has_ended(id), 30), w.describe(id))
        booked = w.bank.effects(id)
        findings.append((sdk, booked == ["charge 2500"], f"for 25 euros the bank booked {booked} in cents"))
    finish(findings)
