"""After a cancel, "each branch gets the cancel, and finishes its compensations". Three parcels are charged,
and take turns at one dock, which is a semaphore. The shipment is cancelled while the first is there. Each
must be refunded:
- `waits`: at the dock a branch waits for a signal, and it refunds in `except Cancelled`.
- `settles`: the same, under `gather(return_exceptions=True)`. The workflow must also end.
- `asks`: at the dock a branch first asks `context.cancelled`, and then refunds.
--control: there are three docks.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World
from metalog import workflow

PYTHON = """
async def parcel(context, n, docks, kind):
    def call(name):
        return context.step(f"{name} {n}", lambda key: bank(f"{name} {n}", key, context.id))
    await call("charge")
    async with docks:
        if kind == "asks" and context.cancelled:
            return await call("refund")
        try:
            await context.wait_for(f"loaded {n}", cancellable=True)
        except workflow.Cancelled:
            await call("refund")
            raise
async def ship(context, order):
    docks, kind = asyncio.Semaphore(order["docks"]), order["kind"]
    parcels = [parcel(context, n, docks, kind) for n in range(3)]
    await asyncio.gather(*parcels, return_exceptions=kind == "settles")
"""
with World() as w:
    w.serve("aio", PYTHON)
    findings = []
    for kind in ("waits", "settles", "asks"):
        id = f"aio/ship/{kind}"
        w.start(id, {"kind": kind, "docks": 3 if CONTROL else 1})
        w.await_waiting(id)
        given(workflow.cancel(w.client, id), "the cancel was refused")
        right = until(lambda id=id: w.has_ended(id)) and len(w.bank.effects(id)) == 6
        findings.append((kind, right, f"{w.describe(id)}, and the bank booked {w.bank.effects(id)}"))
    finish(findings)
