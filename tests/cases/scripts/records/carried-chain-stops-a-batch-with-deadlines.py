"""A shipment charges, books 150 parcels with plain steps, and then waits for the delivery, with a refund in
that wait's handler. Each booking races a deadline, and a checkpoint follows every five. The carrier says when
no parcel is left, so the state never changes. It is cancelled during its first booking. Right: it doesn't end
as cancelled and keep its charge. --control: there are no deadlines.
"""

from collections import Counter

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
booked = set()
async def ship(context, state):
    has_charged, has_deadlines = state
    async def book(key):
        await bank("parcel", key, context.id)
        booked.add(key)
        return len(booked) < 150
    if not has_charged:
        await context.step("charge", lambda key: bank("charge", key, context.id))
    for n in range(5):
        race = [booking := asyncio.ensure_future(context.step(f"book {n}", book))]
        race += [asyncio.ensure_future(context.sleep(f"deadline {n}", 600))] if has_deadlines else []
        done, late = await asyncio.wait(race, return_when=asyncio.FIRST_COMPLETED)
        for task in done:
            task.result()
        for task in late:
            task.cancel()
        if not booking.result():
            break
    else:
        return workflow.Checkpoint([True, has_deadlines])
    try:
        await context.wait_for("delivered")
    except workflow.Cancelled:
        await context.step("refund", lambda key: bank("refund", key, context.id))
        raise
"""

with World() as w:
    w.serve("aio", SOURCE)
    gate = w.bank.delay("parcel", id := "aio/ship/1")
    w.start(id, [False, not CONTROL])
    given(gate.reached.wait(60), w.describe(id))
    w.run("workflows", "cancel", id)
    gate.opened.set()
    given(until(lambda: w.has_ended(id), 200), w.describe(id))
    books = Counter(w.bank.effects(id))
    verdict(books["refund"] == 1, f"it is {w.describe(id)}, with {dict(books)}")
