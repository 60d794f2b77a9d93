"""The manual: "If another run may still be making one ... the run calls it again with its key, so that a
refund can't overtake its charge." A script runs a workflow itself, and its charge is slow, well within the
function's timeout. An operator cancels the workflow, and hands it to the cluster with `start`. The bank
must not book the refund before the charge.
--control: the operator has `run` compensate in another process, and hands nothing over.
"""

import contextlib
import json
import threading
import urllib.request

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
TIMEOUT_S = 5
with World(set=f"dispatcher.timeout={TIMEOUT_S}s") as w:

    def bank(*words):
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            w.bank.url, json.dumps(words).encode()
        )

    own = {"bank": bank, "workflow": workflow}
    exec(PYTHON.replace("async ", "").replace("await ", ""), own)

    def run_it(id):
        with contextlib.suppress(workflow.Cancelled):
            workflow.run(w.client, id, own["ship"])

    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/ship/1"
        slow = w.bank.delay("charge", id)
        script = threading.Thread(target=run_it, args=(id,))
        script.start()
        slow.await_it("the charge")
        given(workflow.cancel(w.client, id), "the cancel was refused")
        run_it(id) if CONTROL else workflow.start(w.client, id)
        until(lambda id=id: w.has_ended(id))
        slow.open()
        script.join()
        given(until(lambda id=id: w.has_ended(id)), f"it didn't end: {w.describe(id)}")
        booked = w.bank.effects(id)
        findings.append(
            (sdk, booked == ["charge", "refund"], f"{w.describe(id)}, and the bank booked {booked}")
        )
    finish(findings)
