"""A workflow charges, and then books with `attempts=1` and an `undo`. The carrier takes the request and never
answers. The call times out with the function's timeout, and the step fails. "The undo then first waits until
each call has ended or timed out", so within ten timeouts the charge must be refunded and the workflow ended.

In the control the carrier answers with an error after the first timeout.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, _):
    call = lambda what: lambda key, *done: bank(what, key, context.id)
    await context.step("charge", call("charge"), undo=call("refund"))
    await context.step("book", call("book"), undo=call("unbook"), attempts=1)
"""
TS = """
async function ship(context) {
  const call = (what) => (key) => bank(what, key, context.id);
  await context.step("charge", call("charge"), { undo: call("refund") });
  await context.step("book", call("book"), { undo: call("unbook"), attempts: 1 });
}
"""
TIMEOUT = 3

with World(set=f"dispatcher.timeout={TIMEOUT}s") as w:
    gates = {}
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/ship/1"
        gates[id] = w.bank.delay("book", id)
        w.bank.fail("book", id)
        w.start(id)
        given(gates[id].reached.wait(30), "it didn't book")
    time.sleep(TIMEOUT + 1)
    if CONTROL:
        for gate in gates.values():
            gate.opened.set()
    until(lambda: all(map(w.has_ended, gates)), 10 * TIMEOUT)
    for id in gates:
        w.cli("workflows", "retry", id)
    until(lambda: all(map(w.has_ended, gates)), 10)
    finish(
        [
            (
                id.split("/")[0],
                "refund" in w.bank.effects(id),
                f"it is {w.describe(id)}, with {w.bank.effects(id)}",
            )
            for id in gates
        ]
    )
