"""A `finally` block has a helper clean up in a TaskGroup. One step there is declined while an unmarked
refund is under way. Right: the refund is made, since a step in any `finally` block is a compensation.
--control: the refund has `cancellable=False`.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
def decline(key):
    raise workflow.TerminalError("declined")
async def order(context, control):
    declined = asyncio.Event()
    async def refund(key):
        await declined.wait()
        await bank("refund", key, context.id)
    async def free_seat():
        try:
            await context.step("free seat", decline)
        finally:
            declined.set()
    async def clean_up():
        async with asyncio.TaskGroup() as group:
            group.create_task(context.step("refund", refund, cancellable=False if control else None))
            group.create_task(free_seat())
    try:
        await context.step("deposit", lambda key: bank("deposit", key, context.id))
    finally:
        await clean_up()
"""
with World() as w:
    w.serve("aio", SOURCE)
    w.start(id := "aio/order/1", CONTROL)
    given(until(lambda: w.has_ended(id), 60), w.describe(id))
    verdict("refund" in w.bank.effects(id), f"{w.describe(id)}, and the bank has {w.bank.effects(id)}")
