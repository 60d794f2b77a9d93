"""After a cancel, "each branch gets the cancel, and finishes its compensations, even if another has passed
`Cancelled` on through `gather`, a `TaskGroup` or `Promise.all`". In a TaskGroup, one branch only waits, and
the others have charged and refund when they are cancelled. They race two waits with `asyncio.wait`, or
recall two boxes with `gather` before the refund, or refund behind a semaphore. Every charge must be
refunded.
--control: `gather` in place of the TaskGroup.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World
from metalog import workflow

PYTHON = """
def call(context, name):
    return context.step(name, lambda key: bank(name, key, context.id))
async def watch(context, _):
    try:
        await context.wait_for("new address")
    except workflow.Cancelled:
        await context.step("note", lambda key: None)
        raise
async def races(context, n, limit):
    await call(context, f"charge {n}")
    waits = [asyncio.create_task(context.wait_for(f"{it} {n}")) for it in ("cleared", "refused")]
    try:
        done, _ = await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
        done.pop().result()
    except workflow.Cancelled:
        await call(context, f"refund {n}")
        raise
async def recalls(context, n, limit):
    await call(context, f"charge {n}")
    try:
        await context.wait_for(f"cleared {n}")
    except workflow.Cancelled:
        await asyncio.gather(call(context, f"recall {n}a"), call(context, f"recall {n}b"))
        await call(context, f"refund {n}")
        raise
async def limits(context, n, limit):
    await call(context, f"charge {n}")
    try:
        await context.wait_for(f"cleared {n}")
    except workflow.Cancelled:
        async with limit:
            await call(context, f"refund {n}")
        raise
async def ship(context, order):
    limit = asyncio.Semaphore(1)
    branches = [globals()[order["kind"]](context, n, limit) for n in range(3)]
    branches.append(context.wait_for("new address") if order["kind"] == "races" else watch(context, None))
    if order["gather"]:
        return await asyncio.gather(*branches)
    async with asyncio.TaskGroup() as group:
        for branch in branches:
            group.create_task(branch)
"""
with World() as w:
    w.serve("aio", PYTHON)
    findings = []
    for kind in ("races", "recalls", "limits"):
        unpaid = []
        for id in (f"aio/ship/{kind}{n}" for n in range(5)):
            w.start(id, {"kind": kind, "gather": CONTROL})
            w.await_waiting(id)
            given(workflow.cancel(w.client, id), "the cancel was refused")
            given(until(lambda id=id: w.has_ended(id)), f"it didn't end: {w.describe(id)}")
            if sum(it.startswith("refund") for it in w.bank.effects(id)) != 3:
                unpaid.append(f"{w.describe(id)}, and the bank booked {w.bank.effects(id)}")
        findings.append((kind, not unpaid, f"{len(unpaid)} of 5 lack a refund: {unpaid[:1]}"))
    finish(findings)
