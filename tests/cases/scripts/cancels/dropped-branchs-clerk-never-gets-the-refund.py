"""docs/cancelling.md: a cancelled task "finishes its plain steps", and "a refund needs no option". A branch
has a clerk, which books what it is handed through an `asyncio.Queue`, in plain steps. The branch charges a
deposit, and is cancelled during a plain step. Its `finally` hands the refund to the clerk, and awaits the
clerk's end.

Right, and what 0.4.0 does: the deposit is refunded. In the control, the step has ended before the cancel.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
async def ship(context, _):
    call = lambda what: lambda key: bank(what, key, context.id)
    async def clerk(bookings):
        while name := await bookings.get():
            await context.step(name, call(name))
    async def parcel():
        bookings = asyncio.Queue()
        booking = asyncio.create_task(clerk(bookings))
        await context.step("charge", call("charge"))
        try:
            await context.step("weigh", call("weigh"))
        finally:
            bookings.put_nowait("refund")
            bookings.put_nowait(None)
            await booking
    task = asyncio.create_task(parcel())
    await context.wait_for("withdrawn")
    task.cancel()
    await asyncio.wait([task])
"""

with World() as w:
    w.serve("aio", SOURCE)
    weigh = w.bank.delay("weigh", id := "aio/ship/1")
    w.start(id)
    given(weigh.reached.wait(30), w.describe(id))
    if CONTROL:
        weigh.opened.set()
        given(until(lambda: "step/weigh" in w.ids(id)), w.describe(id))
    w.signal(id, "withdrawn")
    weigh.opened.set()
    ended = until(lambda: w.has_ended(id))
    effects = w.bank.effects(id)
    verdict(ended and "refund" in effects, f"it is {w.describe(id)}, with {effects}")
