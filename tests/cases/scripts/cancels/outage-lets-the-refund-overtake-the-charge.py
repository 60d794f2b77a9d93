"""The bank is down for nine runs of a workflow and for over a timeout. Then it takes a charge, and is slow.
The function's process dies, and the next run's call is refused since its key is in use, which the step takes
for an answer. "The undo then first waits until each call has ended or timed out", so the refund must follow
the charge.

In the control the outage is as long, but only three runs fail in it.
"""

import threading
import time

from kit.case import CONTROL, Stopwatch, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, _):
    async def charge(key):
        if IN_USE:
            raise workflow.TerminalError("another request has this key")
        await bank("charge", key, context.id)
    await context.step("charge", charge, retries=0, undo=lambda key, done: bank("refund", key, context.id))
"""
TS = """
async function ship(context) {
  async function charge(key) {
    if (IN_USE) throw new workflow.TerminalError("another request has this key");
    await bank("charge", key, context.id);
  }
  await context.step("charge", charge, { retries: 0, undo: (key) => bank("refund", key, context.id) });
}
"""
TIMEOUT, FAILURES = 8, 3 if CONTROL else 9


def serve(sdk, in_use):
    return w.serve(sdk, f"const IN_USE = {in_use};{TS}" if sdk == "ts" else f"IN_USE = {in_use}{PYTHON}")


def try_with(sdk):
    id, first, later, is_back = f"{sdk}/ship/1", serve(sdk, 0), serve(sdk, 1), threading.Event()

    def route(_, *call):
        if w.bank.calls["charge", id] >= FAILURES and not is_back.is_set():
            return 500, {}, b"not yet"
        return w.forward(first if first.poll() is None else later, *call)

    def retry_until(test, seconds):
        return until(lambda: test() or not w.cli("workflows", "retry", id), seconds)

    w.route = route
    w.bank.fail("charge", id, FAILURES)
    w.start(id)
    given(retry_until(lambda: w.bank.calls["charge", id] == FAILURES, 30), "too few runs failed")
    time.sleep(TIMEOUT + 1)
    gate = w.bank.delay("charge", id)
    is_back.set()
    given(retry_until(gate.reached.is_set, 30), "it didn't charge")
    watch = Stopwatch()
    first.kill()
    retry_until(lambda: w.bank.effects(id), TIMEOUT / 2)
    gate.open()
    until(lambda: "charge" in w.bank.effects(id), gap=0.01)
    watch.given_under(TIMEOUT - 1)
    until(lambda: w.has_ended(id), 30)
    books = w.bank.effects(id)
    return sdk, books == ["charge", "refund"], f"it is {w.describe(id)}, and the bank has {books}"


with World(set=f"dispatcher.timeout={TIMEOUT}s") as w:
    finish([try_with(sdk) for sdk in sdks("py", "aio", "ts")])
