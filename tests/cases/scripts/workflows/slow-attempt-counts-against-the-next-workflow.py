"""A step raises a TerminalError once it has failed `attempts` times, and a forgotten ID starts afresh. A
run's call of the bank hangs. The next run finishes the shipment, `trim --forget` takes it, and the ID is
started again. Then the old call fails. The new shipment's charge has not failed once, so it must be called.
No process is paused. --control: the old call succeeds instead.
"""

import json
import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, customer):
    await context.wait_for("packed")
    return await context.step("charge", lambda key: bank(f"charge {customer}", key + customer, context.id),
        attempts=1)
"""
TS = """
async function ship(context, customer) {
  await context.waitFor("packed");
  return await context.step("charge", (key) => bank(`charge ${customer}`, key + customer, context.id),
      { attempts: 1 });
}
"""
with World(set=["dispatcher.timeout=2s", "retention.chosen_ids=0"]) as w:
    hung = {}
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        hung[sdk] = w.bank.delay("charge Ada", id := f"{sdk}/ship/1")
        w.signal(id, "packed")
        w.start(id, "Ada")
        hung[sdk].await_it("the charge")
        given(until(lambda: w.has_ended(id)), f"the first shipment didn't end: {w.describe(id)}")
    w.trim(forget=True)
    # Within the short timeout, a stall would use up the new shipment's only attempt.
    (function,) = json.loads(w.run("functions", "list", "--json"))["functions"]
    for sdk in hung:
        w.run("functions", "register", f"{sdk}/", function["url"], "--call-timeout", 60)
    time.sleep(2)
    findings = []
    for sdk, call in hung.items():
        w.start(id := f"{sdk}/ship/1", "Bob")
        w.await_waiting(id, "packed")
        w.bank.fail("charge Ada", id, 0 if CONTROL else 1)
        call.open()
        time.sleep(2)
        w.signal(id, "packed")
        status = until(lambda: w.has_ended(id))
        findings.append(
            (
                sdk,
                status and status.result == "charge Bob",
                f"the bank had {w.bank.calls['charge Bob', id]} calls for Bob, whose shipment is "
                f"{w.describe(id)}",
            )
        )
    finish(findings)
