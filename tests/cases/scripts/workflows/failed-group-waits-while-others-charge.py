"""A TaskGroup in a `gather` fails while its handler queues at a limiter, behind other branches' charges with
`cancellable=True`. The two that have the limiter await their receipts. Right: the failure ends the
workflow, and no further charge is made. --control: the handler doesn't use the limiter.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
def book(context, what, **options):
    return context.step(what, lambda key: bank(what, key, context.id), **options)
def decline(key):
    raise workflow.TerminalError("declined")
async def order(context, control):
    limiter = asyncio.Semaphore(2)
    async def pay(n):
        async with limiter:
            await book(context, f"charge {n}", cancellable=True)
            await context.wait_for(f"receipt {n}")
    async def refund():
        async with asyncio.Lock() if control else limiter:
            await book(context, "refund")
    async def parcel():
        try:
            await context.step("reserve", decline)
        except workflow.TerminalError:
            await asyncio.shield(refund())
    async def audit():
        await context.wait_for("fraud")
        raise workflow.TerminalError("fraud")
    async def ship():
        async with asyncio.TaskGroup() as group:
            group.create_task(parcel())
            group.create_task(audit())
    await asyncio.gather(ship(), *map(pay, range(8)))
"""
with World() as w:
    w.serve("aio", SOURCE)
    w.start(id := "aio/order/1", CONTROL)
    w.await_waiting(id, "receipt 1")
    w.signal(id, "fraud")
    for n in range(8):
        w.signal(id, f"receipt {n}")
    given(until(lambda: w.has_ended(id), 60), w.describe(id))
    late = [it for it in w.bank.effects(id) if it not in ("charge 0", "charge 1", "refund")]
    verdict(not late, f"{w.describe(id)}, and the charges after the failure are {late}")
