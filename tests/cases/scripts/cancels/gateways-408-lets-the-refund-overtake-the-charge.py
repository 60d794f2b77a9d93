"""The manual: "If another run may still be making one, as after a timeout, a proxy's error or a takeover,
the run calls it again with its key, so that a refund can't overtake its charge." A charge is slow, and the
workflow is cancelled. The gateway before the function keeps its connections, gives the call up, and answers
408, as some do when their upstream is slow. The run goes on. The refund must follow the charge.
--control: the gateway answers 504.
"""

import json
import threading
from http.server import BaseHTTPRequestHandler

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, order):
    try:
        await context.wait_for("paid")
        await context.step("charge", lambda key: bank("charge", key, context.id), cancellable=True)
        await context.wait_for("customs")
    except workflow.Cancelled:
        await context.step("refund", lambda key: bank("refund", key, context.id), cancellable=False)
        raise
"""
TS = """
async function ship(context) {
  try {
    await context.waitFor("paid");
    await context.step("charge", (key) => bank("charge", key, context.id), { cancellable: true });
    await context.waitFor("customs");
  } catch (error) {
    await context.step("refund", (key) => bank("refund", key, context.id), { cancellable: false });
    throw error;
  }
}
"""
TIMEOUT_S = 6
BaseHTTPRequestHandler.protocol_version = "HTTP/1.1"
open_calls = {}


class Impatient(World):
    def _balance(self, headers, body):
        answers = [(504 if CONTROL else 408, {}, b"upstream request timeout")]
        over = open_calls[json.loads(body)["id"]] = threading.Event()
        threading.Thread(
            target=lambda: (answers.append(World._balance(self, headers, body)), over.set()), daemon=True
        ).start()
        over.wait()
        return answers[-1]


with Impatient(set=f"dispatcher.timeout={TIMEOUT_S}s") as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/ship/1"
        slow = w.bank.delay("charge", id)
        w.start(id)
        w.await_waiting(id, "paid")
        w.signal(id, "paid")
        slow.await_it("the charge")
        given(workflow.cancel(w.client, id), "the cancel was refused")
        open_calls[id].set()
        until(lambda id=id: w.has_ended(id))
        slow.open()
        given(until(lambda id=id: w.has_ended(id) and "charge" in w.bank.effects(id)), f"{w.describe(id)}")
        booked = w.bank.effects(id)
        findings.append(
            (sdk, booked == ["charge", "refund"], f"{w.describe(id)}, and the bank booked {booked}")
        )
    finish(findings)
