"""A task of a `TaskGroup` holds a lock while it sleeps. A handler needs that lock for a refund when the
group fails. Right: the refund is made. --control: the holder is in a step.
"""

from kit import workflows
from kit.case import CONTROL, given, until, verdict

SOURCE = """
def decline(key):
    raise workflow.TerminalError("no")
async def order(context, control):
    account, failing = asyncio.Lock(), asyncio.Event()
    async def fees():
        async with account:
            if control:
                return await context.step("quote", lambda key: asyncio.sleep(2))
            await context.sleep("rest", 2)
    async def parcel():
        try:
            await context.step("reserve", decline)
        except workflow.TerminalError:
            failing.set()
            async with account:
                await context.step("refund", lambda key: bank("refund", key, context.id), cancellable=False)
    async def check():
        await failing.wait()
        await context.step("check", decline)
    async with asyncio.TaskGroup() as group:
        for branch in (fees, parcel, check):
            group.create_task(branch())
"""
with workflows.World() as w:
    w.serve("aio", SOURCE)
    w.start(id := "aio/order/1", CONTROL)
    given(until(lambda: w.has_ended(id), 30), w.describe(id))
    verdict("refund" in w.bank.effects(id), f"{w.describe(id)}, and the bank has {w.bank.effects(id)}")
