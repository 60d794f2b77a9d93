"""The manual: "If another run may still be making one, as after a timeout or a takeover, the run calls it
again with its key, so that a refund can't overtake its charge." A charge is slow, well within the
function's timeout. The proxy before the function gives the call up after 1 s and answers 503, as Heroku's
router and Express's connect-timeout do, and as Envoy does when it loses the function. The run goes on. The
workflow is cancelled. The refund must follow the charge.
--control: the proxy answers 504.
"""

import threading

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, order):
    try:
        await context.step("charge", lambda key: bank("charge", key, context.id))
        await context.wait_for("customs")
    except workflow.Cancelled:
        await context.step("refund", lambda key: bank("refund", key, context.id))
        raise
"""
TS = """
async function ship(context) {
  try {
    await context.step("charge", (key) => bank("charge", key, context.id));
    await context.waitFor("customs");
  } catch (error) {
    await context.step("refund", (key) => bank("refund", key, context.id));
    throw error;
  }
}
"""
TIMEOUT_S = 6


class Impatient(World):
    def _balance(self, headers, body):
        answers = [(504 if CONTROL else 503, {}, b"request timeout")]
        call = threading.Thread(
            target=lambda: answers.append(World._balance(self, headers, body)), daemon=True
        )
        call.start()
        call.join(1)
        return answers[-1]


with Impatient(set=f"dispatcher.timeout={TIMEOUT_S}s") as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/ship/1"
        slow = w.bank.delay("charge", id)
        w.start(id)
        slow.await_it("the charge")
        given(workflow.cancel(w.client, id), "the cancel was refused")
        until(lambda id=id: w.has_ended(id))
        slow.open()
        given(until(lambda id=id: w.has_ended(id) and "charge" in w.bank.effects(id)), f"{w.describe(id)}")
        booked = w.bank.effects(id)
        findings.append(
            (sdk, booked == ["charge", "refund"], f"{w.describe(id)}, and the bank booked {booked}")
        )
    finish(findings)
