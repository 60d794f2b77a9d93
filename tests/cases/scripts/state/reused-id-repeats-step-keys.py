"""A forgotten ID can be started again. A shipment charges and ends, is forgotten, and its ID is used for
another order, with a `key`. The bank honours keys, and must book both charges. --control: the step adds the
order to its key instead.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, order):
    await context.step("charge", lambda key: bank("charge", key + order["suffix"], context.id))
"""
TS = """
async function ship(context, order) {
  await context.step("charge", (key) => bank("charge", key + order.suffix, context.id));
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/ship/1"
        for order, key in ("a", None), ("b", None if CONTROL else "b"):
            w.start(id, {"order": order, "suffix": order if CONTROL else ""}, key=key)
            given(until(lambda id=id: w.has_ended(id)), f"it didn't end: {w.describe(id)}")
            w.trim(forget=True)
        booked = w.bank.effects(id)
        findings.append((sdk, len(booked) == 2, f"two orders completed, and the bank booked {booked}"))
    finish(findings)
