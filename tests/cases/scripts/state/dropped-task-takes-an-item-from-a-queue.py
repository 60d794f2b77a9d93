"""One branch of an asyncio workflow charges, and puts the receipt on an `asyncio.Queue`. The other races
`queue.get()` against `context.sleep`, as the guide advises for a deadline, and drops the loser. It reports
its progress at each deadline. A dropped task must take nothing, as in plain asyncio, so the parcel that was
paid for must be shipped.

In the control the charge ends before the first deadline.
"""

from kit.case import CONTROL, until, verdict
from kit.workflows import World

SOURCE = """
async def ship(context, _):
    call = lambda what: lambda key: bank(what, key, context.id)
    paid = asyncio.Queue()
    async def pay():
        paid.put_nowait(await context.step("charge", call("charge")))
    async def deliver():
        for n in range(3):
            race = [asyncio.create_task(paid.get()), asyncio.create_task(context.sleep(f"tick {n}", 2))]
            done, _ = await asyncio.wait(race, return_when=asyncio.FIRST_COMPLETED)
            for task in race:
                task.cancel()
            if race[0] in done:
                return await context.step("ship", call("ship"))
            await context.step(f"report {n}", call("report"))
        return "never paid"
    return (await asyncio.gather(pay(), deliver()))[1]
"""
ID = "aio/ship/1"

with World() as w:
    w.serve("aio", SOURCE)
    gate = w.bank.delay("charge", ID)
    w.start(ID)
    gate.await_it("the charge")
    until(lambda: CONTROL or w.bank.effects(ID), 30, gap=0.01)
    gate.open()
    until(lambda: w.has_ended(ID), 30)
    books = w.bank.effects(ID)
    verdict("ship" in books, f"it is {w.describe(ID)}, and the bank has {books}")
