"""An asyncio workflow charges and awaits the depot's word in a TaskGroup. The depot refuses while the charge
is on its way to the bank, so the charge is dropped, and the workflow fails. "The undo then first waits until
each call has ended or timed out", or the step is called again first. So the refund must come after the
charge.

The workflow's first run comes a little over two timeouts after its start, as behind a backlog: other
workflows have the function's only place. In the control it has no such wait.
"""

import time

from kit.case import CONTROL, Stopwatch, given, in_time, until, verdict
from kit.workflows import World

SOURCE = """
async def other(context, _):
    await context.step("work", lambda key: asyncio.sleep(2))
async def ship(context, _):
    call = lambda what: lambda key, *done: bank(what, key, context.id)
    async def reserve():
        if not await context.wait_for("in stock"):
            raise workflow.TerminalError("out of stock")
    async with asyncio.TaskGroup() as group:
        group.create_task(context.step("charge", call("charge"), undo=call("refund")))
        group.create_task(reserve())
"""
TIMEOUT, ID = 6, "aio/ship/1"

w = World(set=f"dispatcher.timeout={TIMEOUT}s")
w.flags += ["--set", "dispatcher.concurrency=1"]
with w:
    w.serve("aio", SOURCE)
    charge = w.bank.delay("charge", ID)
    for n in range(0 if CONTROL else TIMEOUT + 2):
        w.start(f"aio/other/{n}")
    time.sleep(0.5)
    w.start(ID)
    started = time.monotonic()
    given(charge.reached.wait(60), "it didn't charge")
    waited, watch = time.monotonic() - started, Stopwatch()
    in_time(CONTROL or waited > 2 * TIMEOUT, f"it waited only {waited:.1f} s")
    w.signal(ID, "in stock", False)
    until(lambda: "refund" in w.bank.effects(ID), TIMEOUT / 3, gap=0.01)
    charge.opened.set()
    until(lambda: "charge" in w.bank.effects(ID), gap=0.01)
    watch.given_under(TIMEOUT - 1)
    until(lambda: w.has_ended(ID), 30)
    books = w.bank.effects(ID)
    verdict(
        books == ["charge", "refund"],
        f"its run began after {waited:.0f} s. It is {w.describe(ID)}, with {books}",
    )
