"""A TaskGroup's body gathers a task of its own making, which has charged and awaits a confirmation. The
`gather` fails while a handler of the group waits for a lock. asyncio leaves that task running, and the
workflow awaits it after the group, to refund it. Right: the refund is made, and the workflow ends.
--control: the handler needs no lock.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
def book(context, what):
    return context.step(what, lambda key: bank(what, key, context.id))
def decline(key):
    raise workflow.TerminalError("declined")
async def trip(context, control):
    account = asyncio.Lock()
    async def fees():
        async with account:
            await context.wait_for("invoice")
    async def car():
        try:
            await context.step("car", decline)
        except workflow.TerminalError:
            async with asyncio.Lock() if control else account:
                await book(context, "refund car")
    async def hotel():
        await book(context, "charge hotel")
        await context.wait_for("confirmed")
    async def flight():
        await context.wait_for("sold out")
        raise workflow.TerminalError("sold out")
    try:
        async with asyncio.TaskGroup() as group:
            group.create_task(fees())
            group.create_task(car())
            booking = asyncio.create_task(hotel())
            await asyncio.gather(booking, flight())
    except ExceptionGroup:
        await book(context, "apology")
        await booking
        await book(context, "refund hotel")
"""
with World() as w:
    w.serve("aio", SOURCE)
    w.start(id := "aio/trip/1", CONTROL)
    w.await_waiting(id, "confirmed")
    w.signal(id, "sold out")
    given(until(lambda: "apology" in w.bank.effects(id), 60), w.describe(id))
    w.signal(id, "confirmed")
    given(until(lambda: w.has_ended(id) or w.show(id).state == "retrying", 60), w.describe(id))
    verdict("refund hotel" in w.bank.effects(id), f"{w.describe(id)}, and the bank has {w.bank.effects(id)}")
