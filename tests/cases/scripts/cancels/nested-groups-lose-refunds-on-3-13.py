"""Every step is marked. Parcels are tasks of a `TaskGroup`. Each charges, waits in a `TaskGroup` of its own,
and refunds in `except* Cancelled`. The outer group also waits for an invoice. Under Python 3.13 a cancel must
refund every charge. --control: the outer group has no wait of its own.
"""

import sys

from kit.case import CONTROL, finish, given, python_from, until
from kit.workflows import World
from metalog import workflow

sys.executable = python_from(13)
SOURCE = """
def book(context, what, mark):
    return context.step(what, lambda key: bank(what, key, context.id), cancellable=mark)
async def order(context, control):
    async def parcel(n):
        await book(context, f"charge {n}", True)
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(context.wait_for(f"customs {n}"))
                group.create_task(context.wait_for(f"carrier {n}"))
        except* workflow.Cancelled:
            await book(context, f"refund {n}", False)
            raise
    async with asyncio.TaskGroup() as group:
        for n in range(2):
            group.create_task(parcel(n))
        if not control:
            group.create_task(context.wait_for("invoice"))
"""
with World() as w:
    w.serve("aio", SOURCE)
    ids = [f"aio/order/{n}" for n in range(20)]
    for id in ids:
        w.start(id, CONTROL)
    for id in ids:
        w.await_waiting(id)
        given(workflow.cancel(w.client, id), "the cancel was refused")
    given(until(lambda: all(map(w.has_ended, ids)), 30), "they didn't all end")
    short = [id for id in ids if sum("refund" in it for it in w.bank.effects(id)) != 2]
    finish(
        [
            (
                "aio",
                not short,
                f"{len(short)} of 20 miss a refund" + "".join(f": {w.bank.effects(id)}" for id in short[:1]),
            )
        ]
    )
