"""A branch's error ends the workflow while a handler awaits a lock that was taken by hand. A third branch
polls under that lock, with a new task for each round, and swallows every error. The refund must be made, and
the run must stop the loop with an error that names its step.
--control: the handler refunds without the lock.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
def book(context, what):
    return context.step(what, lambda key: bank(what, key, context.id))
def decline(key):
    raise workflow.TerminalError("declined")
async def order(context, control):
    account, failing = asyncio.Lock(), asyncio.Event()
    async def approve():
        await account.acquire()
        try:
            await context.wait_for("approval")
        finally:
            account.release()
    async def look(round):
        async with account:
            await book(context, f"poll {round}")
    async def poll():
        for round in range(10**9):
            if round == 10000:
                _bank("spin", "spin", context.id)  # No step can report it: the event loop is stuck.
            await asyncio.gather(look(round), return_exceptions=True)
    async def parcel():
        try:
            await context.step("reserve", decline)
        except workflow.TerminalError:
            failing.set()
            async with asyncio.Lock() if control else account:
                await book(context, "refund")
    async def check():
        await failing.wait()
        await context.step("check", decline)
    await asyncio.gather(approve(), poll(), parcel(), check())
"""
with World(set="dispatcher.timeout=600s") as w:
    w.serve("aio", SOURCE)
    w.start(id := "aio/order/1", CONTROL)
    given(until(lambda: w.show(id).state != "running" or "spin" in w.bank.effects(id), 120), w.describe(id))
    booked = [it for it in w.bank.effects(id) if not it.startswith("poll")]
    verdict(
        booked == ["refund"] and "step/poll" in w.describe(id), f"{w.describe(id)}; the bank has {booked}"
    )
