"""A parent awaits a till, which takes deposits with `timeout=0` until none is left, and returns their sum. A
client sends deposits until one is refused. Right: the parent gets the sum of all that were accepted.
--control: nothing awaits the till.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def shop(context, till):
    return await context.child(till)
async def till(context, _):
    total = await context.wait_for("deposit")
    try:
        while True:
            total += await context.wait_for("deposit", timeout=0)
    except workflow.WaitTimeout:
        return total
"""
TS = """
async function shop(context, till) { return await context.child(till); }
async function till(context) {
  let total = await context.waitFor("deposit");
  try {
    for (;;) total += await context.waitFor("deposit", { timeoutMs: 0 });
  } catch {
    return total;
  }
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        lost = 0
        for n in range(6):
            till, accepted = f"{sdk}/till/{n}", 0
            w.start(id := till if CONTROL else f"{sdk}/shop/{n}", till)
            w.await_waiting(till)
            while w.signal(till, "deposit", 1):
                time.sleep((accepted := accepted + 1) / 2000)
            given(ended := until(lambda id=id: w.has_ended(id), 30), w.describe(id))
            lost += accepted - ended.result
        findings.append((sdk, lost == 0, f"{lost} accepted deposits are missing from the sums"))
    finish(findings)
