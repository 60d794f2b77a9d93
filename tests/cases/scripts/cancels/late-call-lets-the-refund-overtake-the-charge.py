"""The manual: "If another run may still be making one, as after a timeout, the run calls it again with its
key, so that a refund can't overtake its charge." One instance of a function is paused, so a call waits in its
socket and times out. The next call goes to another instance, whose charge is slow. The workflow is cancelled,
and the first instance wakes up and reads its call. The refund must follow the charge.
--control: the first instance wakes up after the workflow has ended.
"""

import signal
import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, order):
    try:
        await context.step("charge", lambda key: bank("charge", key, context.id), cancellable=True)
        await context.wait_for("customs")
    except workflow.Cancelled:
        await context.step("refund", lambda key: bank("refund", key, context.id), cancellable=False)
        raise
"""
TS = """
async function ship(context) {
  try {
    await context.step("charge", (key) => bank("charge", key, context.id), { cancellable: true });
    await context.waitFor("customs");
  } catch (error) {
    await context.step("refund", (key) => bank("refund", key, context.id), { cancellable: false });
    throw error;
  }
}
"""
TIMEOUT_S = 6

with World(set=f"dispatcher.timeout={TIMEOUT_S}s") as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        healthy, paused = (w.serve(sdk, TS if sdk == "ts" else PYTHON) for _ in range(2))
        id = f"{sdk}/ship/1"
        slow = w.bank.delay("charge", id)
        paused.send_signal(signal.SIGSTOP)
        w.start(id)
        given(until(lambda id=id: w.calls[id]), "no call came")
        time.sleep(0.5)
        w.routes[sdk] = healthy
        slow.await_it("the charge")
        given(workflow.cancel(w.client, id), "the cancel was refused")
        if not CONTROL:
            paused.send_signal(signal.SIGCONT)
        until(lambda id=id: w.has_ended(id))
        slow.open()
        given(until(lambda id=id: w.has_ended(id) and "charge" in w.bank.effects(id)), f"{w.describe(id)}")
        paused.send_signal(signal.SIGCONT)
        booked = w.bank.effects(id)
        findings.append(
            (sdk, booked == ["charge", "refund"], f"{w.describe(id)}, and the bank booked {booked}")
        )
    finish(findings)
