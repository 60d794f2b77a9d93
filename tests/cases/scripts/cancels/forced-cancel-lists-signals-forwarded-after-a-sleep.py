"""docs/workflows.md: after `cancel --force`, `untaken` has the signals that no run had acted on. An account
takes each payment of a backlog, sleeps for 10 ms, and passes it on with `context.signal`. It is cancelled by
force at the twentieth. Right: no payment is both passed on and listed, or an operator would send it again.
--control: it sleeps before it takes each payment. --seconds S: the sleep's length.
"""

import json
import time

from kit.case import CONTROL, finish, given, option, until
from kit.workflows import World, sdks

PYTHON = """
async def account(context, plan):
    for n in range(80):
        if plan["sleeps_first"]:
            await context.sleep(f"pace {n}", plan["seconds"])
        payment = await context.wait_for("paid")
        if not plan["sleeps_first"]:
            await context.sleep(f"pace {n}", plan["seconds"])
        await context.signal("ledger/" + context.id, "booked", payment)
    await context.wait_for("close")
"""
TYPESCRIPT = """
async function account(context, plan) {
  for (let n = 0; n < 80; n++) {
    if (plan.sleeps_first) await context.sleep(`pace ${n}`, plan.seconds * 1000);
    const payment = await context.waitFor("paid");
    if (!plan.sleeps_first) await context.sleep(`pace ${n}`, plan.seconds * 1000);
    await context.signal("ledger/" + context.id, "booked", payment);
  }
  await context.waitFor("close");
}
"""


def passed_on(id):
    return {
        json.loads(it.data)["value"] for it in w.client.records("ledger/" + id) if it.id.startswith("signal/")
    }


def play(id):
    for n in range(80):
        w.signal(id, "paid", f"p{n}", f"p{n}")
    w.start(id, {"sleeps_first": CONTROL, "seconds": option("--seconds", 0.01)})
    given(until(lambda: len(passed_on(id)) >= 20, 60, 0.01), w.describe(id))
    w.run("workflows", "cancel", id, "--force")
    time.sleep(0.3)
    return len({it["id"] for it in w.show(id).untaken} & passed_on(id))


def try_with(sdk):
    w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
    counts = [play(f"{sdk}/account/{n}") for n in range(3)]
    return sdk, not any(counts), f"the accounts list {counts} payments that they have passed on"


with World() as w:
    finish([try_with(sdk) for sdk in sdks("py", "aio", "ts")])
