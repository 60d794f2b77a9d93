"""Changed code must stop before it repeats an effect. A charge is slow, and its call times out during a
deploy that renames the step. The bank must see one key. --control: the deploy keeps the name.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, order):
    await context.step("%s", lambda key: bank("charge", key, context.id))
"""
TS = """
async function ship(context) {
  await context.step("%s", (key) => bank("charge", key, context.id));
}
"""
with World(set="dispatcher.timeout=2s") as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        source, id = TS if sdk == "ts" else PYTHON, f"{sdk}/ship/1"
        next_code = w.serve(sdk, source % ("charge" if CONTROL else "bill"))
        w.serve(sdk, source % "charge")
        slow = w.bank.delay("charge", id)
        w.start(id)
        slow.await_it("the charge")
        w.routes[sdk] = next_code
        until(lambda id=id: w.has_ended(id), 5)
        slow.open()
        given(until(lambda id=id: w.bank.effects(id)), w.describe(id))
        until(lambda id=id: len(w.bank.effects(id)) > 1, 2)
        booked = w.bank.effects(id)
        findings.append((sdk, booked == ["charge"], f"the bank booked {booked}"))
    finish(findings)
