"""A charge with an `undo` fails, since the bank is down, and is dropped at a deadline. The workflow then
waits, with no run alive, for over three timeouts. "A dropped step isn't retried", and no run can still be
calling it. So a cancel must not charge the customer.

In the control the workflow fails by a signal, in place of the cancel.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, _):
    call = lambda what: lambda key, *done: bank(what, key, context.id)
    charge = asyncio.create_task(context.step("charge", call("charge"), undo=call("void"), retries=9))
    await context.sleep("limit", 0.5)
    charge.cancel()
    await context.wait_for("given up")
    raise workflow.TerminalError("unpaid")
"""
TS = """
async function ship(context) {
  const call = (what) => (key) => bank(what, key, context.id), race = new AbortController();
  context.step("charge", call("charge"), { undo: call("void"), retries: 9, signal: race.signal });
  await context.sleep("limit", 500);
  race.abort();
  await context.waitFor("given up");
  throw new workflow.TerminalError("unpaid");
}
"""
TIMEOUT = 4

with World(set=f"dispatcher.timeout={TIMEOUT}s") as w:
    ids = {sdk: f"{sdk}/ship/1" for sdk in sdks("aio", "ts")}
    for sdk, id in ids.items():
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        w.bank.fail("charge", id, 10**6)
        w.start(id)
        w.await_waiting(id, "given up")
        given(w.bank.calls["charge", id], "the charge wasn't tried")
    time.sleep(3 * TIMEOUT + 1)
    findings = []
    for sdk, id in ids.items():
        w.bank.fail("charge", id, 0)
        w.signal(id, "given up") if CONTROL else workflow.cancel(w.client, id)
        given(until(lambda id=id: w.has_ended(id), 30), f"it is {w.describe(id)}")
        books = w.bank.effects(id)
        findings.append((sdk, "charge" not in books, f"it is {w.describe(id)}, and the bank has {books}"))
    finish(findings)
