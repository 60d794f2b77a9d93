"""A helper gathers two branches that share a lock, and a third branch fails the workflow. One has a refund
to make, and the other takes the lock first, for a charge with `cancellable=True`. Right: the refund is made.
--control: all three branches are in one `gather`.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
def decline(key):
    raise workflow.TerminalError("declined")
async def order(context, control):
    account, failing, failed = asyncio.Lock(), asyncio.Event(), asyncio.Event()
    def book(what, cancellable):
        return context.step(what, lambda key: bank(what, key, context.id), cancellable=cancellable)
    async def fees():
        async with account:
            await failed.wait()
            await book("fee", True)
    async def parcel():
        try:
            await context.step("reserve", decline)
        except workflow.TerminalError:
            failing.set()
            async with account:
                await book("refund", False)
    async def audit():
        await failing.wait()
        failed.set()
        raise workflow.TerminalError("fraud")
    async def fulfil():
        await asyncio.gather(fees(), parcel())
    await asyncio.gather(audit(), *([fees(), parcel()] if control else [fulfil()]))
"""
with World() as w:
    w.serve("aio", SOURCE)
    w.start(id := "aio/order/1", CONTROL)
    given(until(lambda: w.has_ended(id), 60), w.describe(id))
    verdict("refund" in w.bank.effects(id), f"{w.describe(id)}, and the bank has {w.bank.effects(id)}")
