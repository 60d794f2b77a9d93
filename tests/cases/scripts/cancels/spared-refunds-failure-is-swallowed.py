"""A failed TaskGroup spares a handler that waits for a lock, and the bank then refuses its refund. Right: if
the refund is tried, its error is among the group's. --control: the lock's holder is in a step, so the handler
isn't spared.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
def decline(key):
    raise workflow.TerminalError("declined")
async def order(context, control):
    account, failing = asyncio.Lock(), asyncio.Event()
    async def refund(key):
        await bank("refund", key, context.id)
        raise workflow.TerminalError("refund refused")
    async def fees():
        async with account:
            await failing.wait()
            await (context.step("quote", str) if control else context.wait_for("invoice"))
    async def parcel():
        try:
            await context.step("reserve", decline)
        except workflow.TerminalError:
            failing.set()
            async with account:
                await context.step("refund", refund)
    async def audit():
        await failing.wait()
        raise workflow.TerminalError("fraud")
    try:
        async with asyncio.TaskGroup() as group:
            for way in (fees, parcel, audit):
                group.create_task(way())
    except ExceptionGroup as errors:
        return [str(it) for it in errors.exceptions]
"""
with World() as w:
    w.serve("aio", SOURCE)
    w.start(id := "aio/order/1", CONTROL)
    given(status := until(lambda: w.has_ended(id), 60), w.describe(id))
    tried = w.bank.effects(id)
    verdict(
        not tried or "refund refused" in status.result,
        f"the bank got {tried}, and the group raised {status.result}",
    )
