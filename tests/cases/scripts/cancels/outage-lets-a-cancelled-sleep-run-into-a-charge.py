"""An order charges after a cooling-off sleep, and another branch prints a label once an address comes. While
its function is down, the address comes, the customer cancels, and only then the sleep runs out. Right: the
cancel interrupts the sleep, and nothing is charged. --control: the function stays up.
"""

import time

from kit.case import CONTROL, Stopwatch, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

COOLING_OFF_S = 8
PYTHON = """
async def order(context, seconds):
    async def label():
        await context.wait_for("address")
        await context.step("label", lambda key: bank("label", key, context.id))
    async def pay():
        await context.sleep("cooling off", seconds)
        await context.step("charge", lambda key: bank("charge", key, context.id))
    await asyncio.gather(label(), pay())
"""
TS = """
async function order(context, seconds) {
  const step = (name) => context.step(name, (key) => bank(name, key, context.id));
  await Promise.all([
    context.waitFor("address").then(() => step("label")),
    context.sleep("cooling off", seconds * 1000).then(() => step("charge")),
  ]);
}
"""
with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        function, id = w.serve(sdk, TS if sdk == "ts" else PYTHON), f"{sdk}/order/1"
        watch = Stopwatch()
        w.start(id, COOLING_OFF_S)
        w.await_waiting(id, "address")
        w.routes[sdk] = function if CONTROL else None
        w.signal(id, "address")
        given(workflow.cancel(w.client, id), "the cancel was refused")
        watch.given_under(COOLING_OFF_S - 1)
        time.sleep(COOLING_OFF_S + 1)
        w.routes[sdk] = function
        given(until(lambda id=id: w.has_ended(id), 60), f"it didn't end: {w.describe(id)}")
        effects = w.bank.effects(id)
        findings.append((sdk, "charge" not in effects, f"{w.describe(id)}, after {effects}"))
    finish(findings)
