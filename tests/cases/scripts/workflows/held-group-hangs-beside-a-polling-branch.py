"""A failed `TaskGroup` waits for a handler that needs a lock, and lets the step that holds the lock go on.
Here a branch outside the group polls by steps until the group is over. Right: the workflow ends.
--control: no branch polls.
"""

from kit import workflows
from kit.case import CONTROL, until, verdict

SOURCE = """
import itertools
def decline(key):
    raise workflow.TerminalError("no")
async def order(context, control):
    def book(what):
        return context.step(what, lambda key: bank(what, key, context.id))
    account = asyncio.Lock()
    async def track():
        for n in itertools.count():
            await context.step(f"track {n}", lambda key: asyncio.sleep(0.1), cancellable=True)
    async def fees():
        async with account:
            await context.step("quote", lambda key: asyncio.sleep(1.5))
            await book("fee")
    async def parcel():
        try:
            await context.step("reserve", decline)
        except workflow.TerminalError:
            async with account:
                await book("refund")
    async def check():
        await context.step("look", lambda key: asyncio.sleep(0.5))
        await context.step("check", decline)
    tracker = None if control else asyncio.create_task(track())
    try:
        async with asyncio.TaskGroup() as group:
            for branch in (fees, parcel, check):
                group.create_task(branch())
    finally:
        if tracker:
            tracker.cancel()
"""
with workflows.World() as w:
    w.serve("aio", SOURCE)
    w.start(id := "aio/order/1", CONTROL)
    ended = until(lambda: w.has_ended(id), 15)
    verdict(
        ended,
        f"{w.describe(id)}, {len(w.ids(id))} records, the bank has {w.bank.effects(id)}",
    )
