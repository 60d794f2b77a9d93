"""A cancel stops "steps that haven't begun", and a branch "behind an `asyncio.Semaphore` or `Lock` gets that
at its next step or wait". Three orders take turns at a lock, and each charges its three parcels one at a time
behind a semaphore. The workflow is cancelled while the first order waits for customs, and the others are at
the lock. It then refunds what was charged. No parcel of the later orders may be charged.
--control: an order's parcels have no semaphore.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, control):
    lock = asyncio.Lock()
    def book(what):
        return context.step(what, lambda key: bank(what, key, context.id),
                            cancellable="charge" in what or None)
    async def order(o):
        async with lock:
            semaphore = asyncio.Semaphore(3 if control else 1)
            async def parcel(n):
                async with semaphore:
                    await book(f"charge {o}.{n}")
            await asyncio.gather(*map(parcel, range(3)))
            await context.wait_for(f"customs {o}")
    try:
        await asyncio.gather(*map(order, range(3)))
    except workflow.Cancelled:
        for n in range(3):
            await book(f"refund 0.{n}")
        raise
"""
with World() as w:
    findings = []
    for sdk in sdks("aio"):
        w.serve(sdk, PYTHON)
        id = f"{sdk}/ship/1"
        w.start(id, CONTROL)
        w.await_waiting(id, "customs 0")
        given(workflow.cancel(w.client, id), "the cancel was refused")
        given(until(lambda id=id: w.has_ended(id)), f"it didn't end: {w.describe(id)}")
        late = [it for it in w.bank.effects(id) if it.startswith("charge") and " 0." not in it]
        findings.append((sdk, not late, f"{w.describe(id)}, and the bank booked {w.bank.effects(id)}"))
    finish(findings)
