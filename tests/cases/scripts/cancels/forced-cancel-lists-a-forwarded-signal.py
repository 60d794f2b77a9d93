"""docs/workflows.md: after `cancel --force`, `untaken` has the signals that no run had acted on. Accounts are
cancelled by force while they pass a backlog of payments on with `context.signal`. Right: no payment is both
passed on and listed, or an operator would send it again. --control: each has stopped at a wait by then.
--slow: the third one is held up on its way until the cancel has returned.
"""

import json
import sys
import time

from kit.case import CONTROL, finish
from kit.proxies import SlowLink
from kit.workflows import World, sdks

PYTHON = """
async def account(context, count):
    for _ in range(count):
        await context.signal("ledger/" + context.id, "booked", await context.wait_for("paid"))
    await context.wait_for("close")
"""
TYPESCRIPT = """
async function account(context, count) {
  for (let n = 0; n < count; n++)
    await context.signal("ledger/" + context.id, "booked", await context.waitFor("paid"));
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
    gate = link.delay(b'"p2"')
    w.start(id, 3 if CONTROL else 80)
    gate.await_it("the third payment")
    if "--slow" not in sys.argv:
        gate.open()
    if CONTROL:
        w.await_waiting(id, "close")
    w.run("workflows", "cancel", id, "--force")
    gate.open()
    time.sleep(0.3)
    return {it["id"] for it in w.show(id).untaken} & passed_on(id)


def try_with(sdk):
    w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON, endpoint=link.address)
    wrong = [both for n in range(10) if (both := play(f"{sdk}/account/{n}"))]
    return sdk, not wrong, f"{len(wrong)} of 10 accounts list a payment that they passed on: {wrong}"


with World() as w:
    link = SlowLink(w.addresses[0])
    finish([try_with(sdk) for sdk in sdks("py", "aio", "ts")])
