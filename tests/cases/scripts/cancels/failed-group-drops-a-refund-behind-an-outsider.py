"""A task outside a TaskGroup holds a lock at a wait. The group fails while its handler needs that lock for a
refund, and the workflow goes on. Right: the refund is made once the holder has let go.
--control: the holder is in the group.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
def decline(key):
    raise workflow.TerminalError("declined")
async def order(context, control):
    account, failing = asyncio.Lock(), asyncio.Event()
    async def fees():
        async with account:
            await context.wait_for("invoice")
    async def refund():
        async with account:
            await context.step("refund", lambda key: bank("refund", key, context.id))
    async def parcel():
        try:
            await context.step("reserve", decline)
        except workflow.TerminalError:
            failing.set()
            await asyncio.shield(refund())
    async def audit():
        await failing.wait()
        raise workflow.TerminalError("fraud")
    try:
        async with asyncio.TaskGroup() as group:
            holder = (group if control else asyncio).create_task(fees())
            group.create_task(parcel())
            group.create_task(audit())
    except ExceptionGroup:
        await asyncio.wait([holder])
"""
with World() as w:
    w.serve("aio", SOURCE)
    w.start(id := "aio/order/1", CONTROL)
    if not CONTROL:
        w.await_waiting(id, "invoice")
        w.signal(id, "invoice")
    given(until(lambda: w.has_ended(id), 60), w.describe(id))
    verdict("refund" in w.bank.effects(id), f"{w.describe(id)}, and the bank has {w.bank.effects(id)}")
