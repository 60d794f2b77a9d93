"""A task of a `TaskGroup` holds one slot of a semaphore at a wait, and a branch outside has taken the other
by `acquire`. A handler needs a slot for a refund when the group fails. Right: the refund is made.
--control: the branch outside takes its slot by `async with`.
"""

from kit import workflows
from kit.case import CONTROL, given, until, verdict

SOURCE = """
def decline(key):
    raise workflow.TerminalError("no")
async def order(context, control):
    account, failing = asyncio.Semaphore(2), asyncio.Event()
    async def outside():
        if control:
            async with account:
                return await context.step("slow", lambda key: asyncio.sleep(2))
        await account.acquire()
        await context.step("slow", lambda key: asyncio.sleep(2))
        account.release()
    async def fees():
        async with account:
            await context.wait_for("invoice")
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
    other = asyncio.create_task(outside())
    async with asyncio.TaskGroup() as group:
        for branch in (fees, parcel, check):
            group.create_task(branch())
"""
with workflows.World() as w:
    w.serve("aio", SOURCE)
    w.start(id := "aio/order/1", CONTROL)
    given(until(lambda: w.has_ended(id), 30), w.describe(id))
    verdict("refund" in w.bank.effects(id), f"{w.describe(id)}, and the bank has {w.bank.effects(id)}")
