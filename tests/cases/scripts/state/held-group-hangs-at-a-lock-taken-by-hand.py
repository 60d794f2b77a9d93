"""A task of a `TaskGroup` takes a lock by `acquire`, and waits for a signal. A handler needs that lock when
the group fails. A branch outside polls by steps until the group is over. Right: the workflow ends.
--control: the lock is taken by `async with`.
"""

from kit import workflows
from kit.case import CONTROL, until, verdict

SOURCE = """
import itertools
def decline(key):
    raise workflow.TerminalError("no")
async def order(context, control):
    account, failing = asyncio.Lock(), asyncio.Event()
    async def track():
        for n in itertools.count():
            await context.step(f"track {n}", lambda key: asyncio.sleep(0.1), cancellable=True)
    async def fees():
        if control:
            async with account:
                return await context.wait_for("invoice")
        await account.acquire()
        try:
            await context.wait_for("invoice")
        finally:
            account.release()
    async def parcel():
        try:
            await context.step("reserve", decline)
        except workflow.TerminalError:
            failing.set()
            async with account:
                await context.step("note", str)
    async def check():
        await failing.wait()
        await context.step("check", decline)
    tracker = asyncio.create_task(track())
    try:
        async with asyncio.TaskGroup() as group:
            for branch in (fees, parcel, check):
                group.create_task(branch())
    finally:
        tracker.cancel()
"""
with workflows.World() as w:
    w.serve("aio", SOURCE)
    w.start(id := "aio/order/1", CONTROL)
    verdict(until(lambda: w.has_ended(id), 10), f"{w.describe(id)}, {len(w.ids(id))} records")
