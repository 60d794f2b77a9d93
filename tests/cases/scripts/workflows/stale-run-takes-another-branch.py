"""Overlapping runs agree on every result, and after an erase its senders replay as before. A shipment
signals its carrier's workflow, and refunds if `context.signal` gives false. One run's process is frozen
just before the signal. The next run sends it, gets true and waits for the scan. The carrier's workflow is
erased and trimmed. Then the frozen process wakes. There must be no refund, and the shipment must finish.
--control: the carrier's workflow isn't erased, but ends.
"""

import signal
import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
import signal
async def carrier(context, _):
    await context.wait_for("close")
async def ship(context, carrier):
    await context.step("charge", lambda key: bank("charge", key, context.id))
    if FREEZES: signal.raise_signal(signal.SIGSTOP)
    if not await context.signal(carrier, "pickup"):
        await context.step("refund", lambda key: bank("refund", key, context.id))
        return "refunded"
    await context.wait_for("scan")
    return "shipped"
"""
TS = """
async function carrier(context) {
  await context.waitFor("close");
}
async function ship(context, carrier) {
  await context.step("charge", (key) => bank("charge", key, context.id));
  if (FREEZES) process.kill(process.pid, "SIGSTOP");
  if (!(await context.signal(carrier, "pickup"))) {
    await context.step("refund", (key) => bank("refund", key, context.id));
    return "refunded";
  }
  await context.waitFor("scan");
  return "shipped";
}
"""
with World(set="dispatcher.timeout=2s") as w:
    frozen = {}
    for sdk in sdks("py", "aio", "ts"):
        source, id, carrier = TS if sdk == "ts" else PYTHON, f"{sdk}/ship/1", f"{sdk}/carrier/1"
        healthy = w.serve(sdk, source.replace("FREEZES", "0"))
        w.start(carrier)
        w.await_waiting(carrier)
        frozen[sdk] = w.serve(sdk, source.replace("FREEZES", "1"))
        w.start(id, carrier)
        given(until(lambda id=id: "step/charge" in w.ids(id)), "there was no charge")
        w.routes[sdk] = healthy
        w.await_waiting(id, "scan")
        w.signal(carrier, "close") if CONTROL else w.client.erase(carrier)
        given(
            until(lambda carrier=carrier: not list(w.client.held(carrier))),
            "the carrier's workflow stays held",
        )
    w.trim()
    time.sleep(2)
    findings = []
    for sdk, process in frozen.items():
        id = f"{sdk}/ship/1"
        process.send_signal(signal.SIGCONT)
        time.sleep(2)
        w.signal(id, "scan")
        status = until(lambda id=id: w.has_ended(id))
        findings.append(
            (
                sdk,
                status and w.bank.effects(id) == ["charge"],
                f"the bank booked {w.bank.effects(id)}, and the shipment is {w.describe(id)}",
            )
        )
    finish(findings)
