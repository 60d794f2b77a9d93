"""No cancel. Three parcels are charged, and each books in a `TaskGroup` of its own, where the carrier
declines. Each refunds in `except*`, with `cancellable=False`, and passes the error on to `gather`. All three
declines are recorded before the first refund is. Every charge must be refunded.
--control: the parcels book with `gather`.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World

SOURCE = """
def book(context, what, mark):
    return context.step(what, lambda key: bank(what, key, context.id), cancellable=mark)
def decline(key):
    raise workflow.TerminalError("no room")
async def order(context, control):
    async def parcel(n):
        try:
            work = [context.step(f"carrier {n}", decline), context.wait_for(f"customs {n}")]
            if control:
                await asyncio.gather(*work)
            async with asyncio.TaskGroup() as group:
                for it in work:
                    group.create_task(it)
        except* workflow.TerminalError:
            await book(context, f"refund {n}", False)
            raise
    await asyncio.gather(*(book(context, f"charge {n}", True) for n in range(3)))
    await asyncio.gather(*map(parcel, range(3)))
"""
with World() as w:
    w.serve("aio", SOURCE)
    ids = [f"aio/order/{n}" for n in range(20)]
    for id in ids:
        w.start(id, CONTROL)
    given(until(lambda: all(map(w.has_ended, ids)), 30), "they didn't all end")
    time.sleep(0.5)
    short = [id for id in ids if sum("refund" in it for it in w.bank.effects(id)) != 3]
    seen = f"{len(short)} of 20 miss a refund" + "".join(
        f": {w.bank.effects(id)} {w.ids(id)}" for id in short[:1]
    )
    finish([("aio", not short, seen)])
