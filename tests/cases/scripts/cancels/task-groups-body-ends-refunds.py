""" "Each branch gets the cancel, and finishes its compensations, even if another has passed `Cancelled` on
through `gather`, a `TaskGroup` or `Promise.all`." A `TaskGroup`'s tasks charge, wait, and refund in
`except Cancelled`. The group's own body waits too, so it is the one that passes the cancel on. The handlers
take a semaphore, or gather two recalls first, or the branch waits in a race. Every charge must be refunded.
--control: the body's wait is a task of the group.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

SDK, SHAPES = "aio", {"limited": 3, "gathering": 1, "racing": 1}
SOURCE = """
def book(context, what):
    return context.step(what, lambda key: bank(what, key, context.id))
async def in_group(control, context, *branches):
    async with asyncio.TaskGroup() as group:
        for branch in branches:
            group.create_task(branch)
        if control:
            group.create_task(context.wait_for("invoice"))
        else:
            await context.wait_for("invoice")
async def limited(context, control):
    semaphore = asyncio.Semaphore(1)
    async def parcel(n):
        await book(context, f"charge {n}")
        try:
            await context.wait_for(f"customs {n}")
        except workflow.Cancelled:
            async with semaphore:
                await book(context, f"refund {n}")
            raise
    await in_group(control, context, *map(parcel, range(3)))
async def gathering(context, control):
    async def parcel():
        await book(context, "charge")
        try:
            await context.wait_for("customs")
        except workflow.Cancelled:
            await asyncio.gather(book(context, "recall 1"), book(context, "recall 2"))
            await book(context, "refund")
            raise
    await in_group(control, context, parcel())
async def racing(context, control):
    async def parcel():
        await book(context, "charge")
        try:
            waits = [asyncio.create_task(context.wait_for(it)) for it in ("cleared", "waived")]
            done, _ = await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
            done.pop().result()
        except workflow.Cancelled:
            await book(context, "refund")
            raise
    await in_group(control, context, parcel())
"""
with World() as w:
    findings = []
    for sdk in sdks(SDK):
        w.serve(sdk, SOURCE)
        for name, refunds in SHAPES.items():
            # The order in which branches get the cancel goes by the ID.
            ids = [f"{sdk}/{name}/{n}" for n in range(20)]
            for id in ids:
                w.start(id, CONTROL)
            for id in ids:
                w.await_waiting(id)
                given(workflow.cancel(w.client, id), "the cancel was refused")
            given(until(lambda ids=ids: all(map(w.has_ended, ids)), 30), "they didn't all end")
            short = [id for id in ids if sum("refund" in it for it in w.bank.effects(id)) != refunds]
            seen = f"{len(short)} of 20 miss a refund" + "".join(
                f": {w.bank.effects(id)}" for id in short[:1]
            )
            findings.append((name, not short, seen))
    finish(findings)
