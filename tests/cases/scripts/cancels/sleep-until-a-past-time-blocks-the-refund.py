"""A shipment charges, reads the clock in a step, and sleeps until its pickup. The bank is slow, so that time
has just passed. Right: the workflow goes on or fails, or at least a cancel ends it with a refund.
--control: the bank answers at once.
"""

import time

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, pickup):
    call = lambda what: lambda key, done=None: bank(what, key, context.id)
    await context.step("charge", call("charge"), undo=call("refund"))
    now = await context.step("now", lambda key: time.time())
    await context.sleep("until the pickup", pickup - now)
    await context.step("deliver", call("deliver"), cancellable=True)
"""
TYPESCRIPT = """
async function ship(context, pickup) {
  const call = (what) => (key) => bank(what, key, context.id);
  await context.step("charge", call("charge"), { undo: call("refund") });
  const now = await context.step("now", () => Date.now());
  await context.sleep("until the pickup", pickup * 1000 - now);
  await context.step("deliver", call("deliver"), { cancellable: true });
}
"""
with World() as w:
    ids = {sdk: f"{sdk}/ship/1" for sdk in sdks("py", "aio", "ts")}
    for sdk in ids:
        w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
    gates, pickup = (
        [] if CONTROL else [w.bank.delay("charge", id) for id in ids.values()],
        int(time.time()) + 8,
    )
    for id in ids.values():
        w.start(id, pickup)
    time.sleep(9)
    for gate in gates:
        gate.open()
    until(lambda: all(map(w.has_ended, ids.values())), 10)
    for id in ids.values():
        workflow.cancel(w.client, id, "it is stuck")
    until(lambda: all(map(w.has_ended, ids.values())), 20)
    finish(
        [
            (
                sdk,
                bool(w.has_ended(id)) and len(w.bank.effects(id)) == 2,
                f"{w.describe(id)}, {w.bank.effects(id)}",
            )
            for sdk, id in ids.items()
        ]
    )
