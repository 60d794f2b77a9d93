"""An asyncio branch sends an offer with a plain step, and then waits for the payment. It loses a race against
a deadline while the offer is being sent, and is cancelled. The workflow then waits for the payment itself.
docs/cancelling.md: the task "finishes its plain steps, and gets `CancelledError` at a wait". Right: the
workflow takes a payment that comes after the offer has been sent.

In the control the offer has been sent before the deadline.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
async def sell(context, _):
    async def offer():
        await context.step("offer", lambda key: bank("offer", key, context.id))
        return await context.wait_for("paid")
    race = [asyncio.create_task(offer()), asyncio.create_task(context.wait_for("deadline"))]
    await asyncio.wait(race, return_when=asyncio.FIRST_COMPLETED)
    for task in race:
        task.cancel()
    return await context.wait_for("paid")
"""

with World() as w:
    w.serve("aio", SOURCE)
    id = "aio/sell/1"
    offer = w.bank.delay("offer", id)
    w.start(id)
    given(offer.reached.wait(30), "it made no offer")
    if CONTROL:
        offer.opened.set()
        w.await_waiting(id, "paid")
    w.signal(id, "deadline")
    offer.opened.set()
    given(until(lambda: "step/offer" in w.ids(id)), "the offer has no record")
    given(w.signal(id, "paid", 100), "the payment was refused")
    status = until(lambda: w.has_ended(id), 15) or w.show(id)
    verdict(status.result == 100, f"it is {w.describe(id)}, after {w.calls[id]} runs")
