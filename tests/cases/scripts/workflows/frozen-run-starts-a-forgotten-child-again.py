"""`context.start` starts a workflow once. One run of an order is frozen just before it starts its parcel.
The next run starts it. The parcel is scanned and ends, and `trim --forget` takes it, while the order still
waits. Then the frozen process wakes. The parcel must not begin again: nobody scans it a second time, so it
would refund a delivered parcel. --control: the trim doesn't forget.
"""

import signal
import time

from kit.callers import is_stopped
from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
import signal
async def parcel(context, _):
    try:
        await context.wait_for("scan", timeout=2)
    except workflow.WaitTimeout:
        return await context.step("refund", lambda key: bank("refund", key, context.id))
    return await context.step("deliver", lambda key: bank("deliver", key, context.id))
async def order(context, parcel):
    await context.wait_for("paid")
    if FREEZES: signal.raise_signal(signal.SIGSTOP)
    await context.start(parcel)
    await context.wait_for("review")
"""
TS = """
async function parcel(context) {
  try {
    await context.waitFor("scan", { timeoutMs: 2000 });
  } catch (error) {
    if (!(error instanceof workflow.WaitTimeout)) throw error;
    return await context.step("refund", (key) => bank("refund", key, context.id));
  }
  return await context.step("deliver", (key) => bank("deliver", key, context.id));
}
async function order(context, parcel) {
  await context.waitFor("paid");
  if (FREEZES) process.kill(process.pid, "SIGSTOP");
  await context.start(parcel);
  await context.waitFor("review");
}
"""
with World(set="dispatcher.timeout=2s") as w:
    frozen = {}
    for sdk in sdks("py", "aio", "ts"):
        source, id, parcel = TS if sdk == "ts" else PYTHON, f"{sdk}/order/1", f"{sdk}/parcel/1"
        healthy = w.serve(sdk, source.replace("FREEZES", "0"))
        frozen[sdk] = w.serve(sdk, source.replace("FREEZES", "1"))
        w.signal(parcel, "scan")
        w.signal(id, "paid")
        w.start(id, parcel)
        given(until(lambda sdk=sdk: is_stopped(frozen[sdk])), "the run didn't begin")
        w.routes[sdk] = healthy
        w.await_waiting(id, "review")
        given(
            until(lambda parcel=parcel: w.has_ended(parcel)) and w.bank.effects(parcel) == ["deliver"],
            "the parcel wasn't delivered",
        )
    w.trim(forget=not CONTROL)
    time.sleep(2)
    for process in frozen.values():
        process.send_signal(signal.SIGCONT)
    time.sleep(5)
    findings = []
    for sdk in frozen:
        id, parcel = f"{sdk}/order/1", f"{sdk}/parcel/1"
        starts = sum(record.tag == parcel for record in w.client.records(id))
        findings.append(
            (
                sdk,
                w.bank.effects(parcel) == ["deliver"] and starts == 1,
                f"the order's history has {starts} starts of the parcel, for which the bank booked "
                f"{w.bank.effects(parcel)}",
            )
        )
    finish(findings)
