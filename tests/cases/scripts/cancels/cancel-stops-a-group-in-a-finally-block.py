"""A workflow ships, and its `finally` block frees two reservations in a `TaskGroup`. It is cancelled while it
ships. Both must be freed. --control: the block uses `gather`.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

SOURCE = """
async def ship(context, control):
    def book(what):
        return context.step(what, lambda key: bank(what, key, context.id))
    await book("reserve")
    try:
        await book("ship")
    finally:
        if control:
            await asyncio.gather(book("free 1"), book("free 2"))
        else:
            async with asyncio.TaskGroup() as group:
                group.create_task(book("free 1"))
                group.create_task(book("free 2"))
"""
with World() as w:
    w.serve("aio", SOURCE)
    slow = w.bank.delay("ship", id := "aio/ship/1")
    w.start(id, CONTROL)
    slow.await_it("the shipping")
    given(workflow.cancel(w.client, id), "the cancel was refused")
    slow.open()
    given(until(lambda: w.has_ended(id), 60), f"it didn't end: {w.describe(id)}")
    booked = w.bank.effects(id)
    verdict({"free 1", "free 2"} <= set(booked), f"{w.describe(id)}, and the bank booked {booked}")
