"""Two branches race, and each closes the auction in a `finally` block, under one name. The workflow drops the
loser and returns. Nothing stops the loser's step, so the run must fail and say that the name is used twice.
--control: each branch's step has a name of its own, and both are made.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
async def auction(context, control):
    async def bid(who):
        try:
            return await context.wait_for(who)
        finally:
            name = f"close {who}" if control else "close"
            await context.step(name, lambda key: bank("close", key, context.id))
    bids = [asyncio.create_task(bid(who)) for who in ("ann", "bob")]
    winners, losers = await asyncio.wait(bids, return_when=asyncio.FIRST_COMPLETED)
    for loser in losers:
        loser.cancel()
    return winners.pop().result()
"""
with World() as w:
    w.serve("aio", SOURCE)
    w.start(id := "aio/auction/1", CONTROL)
    w.await_waiting(id, "ann")
    w.signal(id, "ann", 7)
    given(until(lambda: w.has_ended(id) or w.show(id).state == "retrying", 60), w.describe(id))
    is_done = w.show(id).result == 7 and w.bank.effects(id) == ["close"] * 2
    verdict(is_done if CONTROL else "'step/close' twice" in w.describe(id), w.describe(id))
