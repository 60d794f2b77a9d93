"""A step gives its own function's result, and a forgotten ID starts afresh. A signal comes while a run buys
a label, so the step's append is refused, and the run reads the news. There its process is frozen. Another
run finishes the shipment, `trim --forget` takes it, and the ID is started again for another address. Then
the frozen process wakes. The new shipment must get a label for its own address. --control: the frozen
process is killed instead.
"""

import signal
import time

from kit.case import CONTROL, finish, given, until
from kit.proxies import Link
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, address):
    await context.wait_for("packed")
    label = await context.step("label", lambda key: bank(f"label for {address}", key + address, context.id))
    await context.wait_for("scan")
    return label
"""
TS = """
async function ship(context, address) {
  await context.waitFor("packed");
  const label = await context.step("label", (key) => bank(`label for ${address}`, key + address, context.id));
  await context.waitFor("scan");
  return label;
}
"""
with World(set=["dispatcher.timeout=2s", "retention.chosen_ids=0"]) as w:
    frozen = {}
    for sdk in sdks("py", "aio", "ts"):
        source, id, link = TS if sdk == "ts" else PYTHON, f"{sdk}/ship/1", Link(w.addresses[0])
        healthy = w.serve(sdk, source)
        process = frozen[sdk] = w.serve(sdk, source, endpoint=link.address)
        link.on_request(b"step/label", lambda id=id: w.signal(id, "scan", "first scan"))
        froze = link.on_reply(
            b"first scan", lambda process=process: (process.send_signal(signal.SIGSTOP), time.sleep(0.1))
        )
        w.signal(id, "packed")
        w.start(id, "Oslo")
        given(froze.wait(15), "the run didn't read the signal")
        w.routes[sdk] = healthy
        given(until(lambda id=id: w.has_ended(id)), f"the first shipment didn't end: {w.describe(id)}")
    w.trim(forget=True)
    time.sleep(2)
    findings = []
    for sdk, process in frozen.items():
        w.start(id := f"{sdk}/ship/1", "Lima")
        w.await_waiting(id, "packed")
        process.kill() if CONTROL else process.send_signal(signal.SIGCONT)
        time.sleep(2)
        w.signal(id, "packed")
        w.signal(id, "scan")
        status = until(lambda: w.has_ended(id))
        findings.append(
            (
                sdk,
                status and status.result == "label for Lima",
                f"the shipment to Lima is {w.describe(id)}, and the carrier sold {w.bank.effects(id)}",
            )
        )
    finish(findings)
