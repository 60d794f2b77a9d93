"""With asyncio's eager task factory (Python 3.12 and later), the rules of a cancel must still hold. A branch
behind a semaphore must not charge, and the branches that an `except Cancelled` block gathers must finish
their refunds. It needs python3.12 or later on the PATH.
--control: the loop has the usual task factory.
"""

import sys

from kit.case import CONTROL, finish, given, python_from, until
from kit.workflows import World
from metalog import workflow

PYTHON = """
def book(context, what):
    return context.step(what, lambda key: bank(what, key, context.id), cancellable="charge" in what or None)
def set_factory(control):
    asyncio.get_running_loop().set_task_factory(None if control else asyncio.eager_task_factory)
async def limited(context, control):
    set_factory(control)
    semaphore = asyncio.Semaphore(1)
    async def parcel(n):
        async with semaphore:
            await book(context, f"charge {n}")
            await context.wait_for(f"customs {n}")
    try:
        await asyncio.gather(*map(parcel, range(3)))
    except workflow.Cancelled:
        await book(context, "refund 0")
        raise
async def undone(context, control):
    set_factory(control)
    async def undo(n):
        await book(context, f"recall {n}")
        await book(context, f"refund {n}")
    async def parcels():
        await asyncio.gather(book(context, "charge 1"), book(context, "charge 2"))
        try:
            await context.wait_for("customs")
        except workflow.Cancelled:
            await asyncio.gather(undo(1), undo(2))
            raise
    await asyncio.gather(parcels(), context.wait_for("invoice"))
"""
sys.executable = python_from(12)
with World() as w:
    findings = []
    w.serve("aio", PYTHON)
    for name in "limited", "undone":
        id = f"aio/{name}/1"
        w.start(id, CONTROL)
        w.await_waiting(id)
        given(workflow.cancel(w.client, id), "the cancel was refused")
        given(until(lambda id=id: w.has_ended(id)), f"it didn't end: {w.describe(id)}")
        booked = w.bank.effects(id)
        charged, refunded = (
            {it[-1] for it in booked if it.startswith(what)} for what in ("charge", "refund")
        )
        findings.append((name, charged == refunded, f"{w.describe(id)}, and the bank booked {booked}"))
    finish(findings)
