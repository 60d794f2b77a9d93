"""A task of a `TaskGroup` has shipped, and its `finally` block gathers two cleanups of two steps each.
Another task of the group fails meanwhile. The cleanups must finish. --control: the block awaits them in turn.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
def decline(key):
    raise workflow.TerminalError("declined")
async def order(context, control):
    def book(what):
        return context.step(what, lambda key: bank(what, key, context.id))
    async def clean_up(n):
        await book(f"unload {n}")
        await book(f"free {n}")
    async def ship():
        try:
            await book("ship")
        finally:
            if control:
                await clean_up(1)
                await clean_up(2)
            else:
                await asyncio.gather(clean_up(1), clean_up(2))
    async def check():
        await context.wait_for("audit")
        await context.step("check", decline)
    async with asyncio.TaskGroup() as group:
        group.create_task(ship())
        group.create_task(check())
"""
with World() as w:
    w.serve("aio", SOURCE)
    slow = w.bank.delay("unload 1", id := "aio/order/1")
    w.start(id, CONTROL)
    slow.await_it("the unloading")
    w.signal(id, "audit")
    given(until(lambda: "step/check" in w.ids(id), 60), "the check didn't fail")
    slow.open()
    given(until(lambda: w.has_ended(id), 60), f"it didn't end: {w.describe(id)}")
    booked = w.bank.effects(id)
    verdict({"free 1", "free 2"} <= set(booked), f"{w.describe(id)}, and the bank booked {booked}")
