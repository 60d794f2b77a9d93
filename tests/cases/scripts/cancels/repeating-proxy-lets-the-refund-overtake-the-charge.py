"""The manual: "If another run may still be making one, the run calls it again with its key, so that a refund
can't overtake its charge." A charge is slow. The proxy before the function gives the call up, and repeats it
by itself. The second run's charge fails, and the proxy passes only that answer on. The workflow is cancelled.
The refund must follow the first run's charge.
--control: the proxy repeats nothing, and answers 504. --patient: it waits 1.2 s before it repeats.
"""

import json
import sys
import threading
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
first_calls = {}  # By workflow: its slow charge, "the proxy has an answer" and "it is cancelled".


class Repeating(World):
    def _balance(self, headers, body):
        id = json.loads(body)["id"]
        if id not in first_calls:
            return World._balance(self, headers, body)
        slow, answered, cancelled = first_calls.pop(id)
        threading.Thread(target=World._balance, args=(self, headers, body), daemon=True).start()
        slow.await_it("the charge")
        time.sleep(1.2 if "--patient" in sys.argv else 0)
        self.bank.fail("charge", id, 1000)
        answer = (504, {}, b"request timeout") if CONTROL else World._balance(self, headers, body)
        self.bank.fail("charge", id, 0)
        answered.set()
        cancelled.wait(TIMEOUT_S)
        return answer


with Repeating(set=f"dispatcher.timeout={TIMEOUT_S}s") as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/ship/1"
        slow, answered, cancelled = w.bank.delay("charge", id), threading.Event(), threading.Event()
        first_calls[id] = slow, answered, cancelled
        w.start(id)
        given(answered.wait(30), "the proxy got no answer")
        given(workflow.cancel(w.client, id), "the cancel was refused")
        time.sleep(0.3)
        cancelled.set()
        until(lambda id=id: w.has_ended(id))
        slow.open()
        given(until(lambda id=id: w.has_ended(id) and "charge" in w.bank.effects(id)), f"{w.describe(id)}")
        booked = w.bank.effects(id)
        findings.append(
            (sdk, booked == ["charge", "refund"], f"{w.describe(id)}, and the bank booked {booked}")
        )
    finish(findings)
