"""The manual: "Deadlines go by the log's clock: a signal is in time if the log had it by then." The
cluster's clocks are right. A function's first run is on a host whose clock is 5 minutes behind, and begins a
wait of 4 minutes. The signal of another branch wakes the workflow on a host that is 5 s behind. The wait must
stay open, and take the signal that follows.
--control: the second host's clock is right.
"""

import time

from kit.case import CONTROL, finish, given, in_time, until
from kit.workflows import World, sdks

PYTHON = """
true_time = time.time
time.time = lambda: true_time() - %d
async def order(context, _):
    async def payment():
        try:
            return await context.wait_for("paid", timeout=240)
        except workflow.WaitTimeout:
            return "expired"
    return await asyncio.gather(payment(), context.wait_for("packed"))
"""
TS = """
const trueNow = Date.now;
Date.now = () => trueNow() - %d * 1000;
async function order(context) {
  const payment = context.waitFor("paid", { timeoutMs: 240_000 }).catch(() => "expired");
  return await Promise.all([payment, context.waitFor("packed")]);
}
"""

with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        source, id = TS if sdk == "ts" else PYTHON, f"{sdk}/order/1"
        w.serve(sdk, source % 300)
        began = time.monotonic()
        w.start(id)
        w.await_waiting(id, "paid")
        w.serve(sdk, source % (0 if CONTROL else 5))
        w.signal(id, "packed", "packed")
        given(until(lambda id=id: w.has_ended(id) or w.show(id).events == ["paid"]), w.describe(id))
        w.signal(id, "paid", "paid")
        given(until(lambda id=id: w.has_ended(id)), w.describe(id))
        seconds = time.monotonic() - began
        in_time(seconds < 200, f"{seconds:.0f} s have passed")
        findings.append(
            (sdk, w.show(id).result == ["paid", "packed"], f"{w.describe(id)} after {seconds:.0f} s of 240")
        )
    finish(findings)
