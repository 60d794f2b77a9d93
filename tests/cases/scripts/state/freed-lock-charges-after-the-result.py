"""A branch's error ends the workflow while a handler awaits a lock, which another branch holds at a wait or
a sleep. That branch must get no further. In `approval` it would charge once a signal has come, and none does.
In `monthly` it would charge again in a month. --control: the handler refunds without the lock.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World

SOURCE = """
def book(context, what, **options):
    return context.step(what, lambda key: bank(what, key, context.id), **options)
def decline(key):
    raise workflow.TerminalError("declined")
async def beside(work, context, account, is_held):
    failing = asyncio.Event()
    async def parcel():
        await is_held.wait()
        try:
            await context.step("reserve", decline)
        except workflow.TerminalError:
            failing.set()
            for item in range(3):
                async with account:
                    await book(context, f"refund {item}")
    async def check():
        await failing.wait()
        await context.step("check", decline)
    await asyncio.gather(work, parcel(), check())
async def approval(context, control):
    account, is_held = asyncio.Lock(), asyncio.Event()
    async def approve():
        async with account:
            is_held.set()
            await context.wait_for("approval")
    async def pay():
        async with asyncio.TaskGroup() as group:
            group.create_task(approve())
        async with account:
            await book(context, "charge")
    await beside(pay(), context, asyncio.Lock() if control else account, is_held)
async def monthly(context, control):
    account, is_held = asyncio.Lock(), asyncio.Event()
    async def bill(month):
        async with account:
            await book(context, f"charge {month}", cancellable=True)
            is_held.set()
            await context.sleep(f"month {month}", 30 * 86400)
    async def pay():
        for month in range(12):
            await asyncio.gather(bill(month), return_exceptions=True)
    await beside(pay(), context, asyncio.Lock() if control else account, is_held)
"""
with World() as w:
    w.serve("aio", SOURCE)
    findings = []
    for name, due in {"approval": [], "monthly": ["charge 0"]}.items():
        w.start(id := f"aio/{name}/1", CONTROL)
        given(until(lambda id=id: w.has_ended(id), 60), f"it didn't end: {w.describe(id)}")
        booked = w.bank.effects(id)
        charges = [it for it in booked if it.startswith("charge")]
        findings.append((id, charges == due, f"{w.describe(id)}, and the bank booked {booked}"))
    finish(findings)
