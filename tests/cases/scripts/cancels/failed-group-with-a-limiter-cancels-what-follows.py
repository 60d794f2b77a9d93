"""docs/workflows.md: operations may overlap with `asyncio.gather` and a `TaskGroup`. One task of a group
gathers three bookings behind a semaphore, and the other is a payment that is declined. The workflow catches
that, tells the customer, and waits for another card. Right, as in plain asyncio: it takes that card and
completes.

In the control the semaphore has room for all three.
"""

from kit.case import CONTROL, until, verdict
from kit.workflows import World

SOURCE = """
async def order(context, places):
    limit = asyncio.Semaphore(places)
    async def book(n):
        async with limit:
            await context.wait_for(f"slot {n}", cancellable=True)
    async def bookings():
        await asyncio.gather(*map(book, range(3)))
    def pay(key):
        raise workflow.TerminalError("declined")
    try:
        async with asyncio.TaskGroup() as group:
            group.create_task(bookings())
            group.create_task(context.step("pay", pay))
    except* workflow.TerminalError:
        pass
    await context.step("tell", lambda key: bank("tell", key, context.id))
    return await context.wait_for("card")
"""

with World() as w:
    w.serve("aio", SOURCE)
    id = "aio/order/1"
    w.start(id, 3 if CONTROL else 2)
    until(lambda: "step/tell" in w.ids(id))
    w.signal(id, "card", "visa")
    status = until(lambda: w.has_ended(id), 10) or w.show(id)
    verdict(status.result == "visa", f"it is {w.describe(id)}, after {w.calls[id]} runs")
