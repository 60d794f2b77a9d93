"""docs/workflows.md: after `cancel --force`, `untaken` has the signals that no run had acted on. Accounts are
cancelled by force while they book a backlog of payments. Right: no payment is both booked and listed, or an
operator would pay it back or send it again. --control: each run is inside a slow step at the cancel.
"""

import time

from kit.case import CONTROL, finish, given
from kit.workflows import World, sdks

PYTHON = """
async def account(context, _):
    for n in range(99):
        id = await context.wait_for("paid")
        await context.step(f"book {n}", lambda key: bank(id, key, context.id))
"""
TYPESCRIPT = """
async function account(context) {
  for (let n = 0; n < 99; n++) {
    const id = await context.waitFor("paid");
    await context.step(`book ${n}`, (key) => bank(id, key, context.id));
  }
}
"""


def booked_and_listed(id):
    listed = {it["id"] if isinstance(it, dict) else it.id for it in w.show(id).untaken}
    return listed & set(w.bank.effects(id))


def try_with(sdk):
    w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
    ids = [f"{sdk}/account/{n}" for n in range(10)]
    for id in ids:
        gate = w.bank.delay("p2", id)
        for n in range(80):
            w.signal(id, "paid", f"p{n}", f"p{n}")
        w.start(id)
        given(gate.reached.wait(30), "it booked nothing")
        if not CONTROL:
            gate.open()
        w.run("workflows", "cancel", id, "--force")
        gate.open()
    time.sleep(1)
    wrong = [both for id in ids if (both := booked_and_listed(id))]
    return sdk, not wrong, f"{len(wrong)} of 10 accounts list a booked payment as untaken: {wrong}"


with World() as w:
    finish([try_with(sdk) for sdk in sdks("py", "aio", "ts")])
