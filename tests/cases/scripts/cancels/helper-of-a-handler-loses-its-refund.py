""" "Python sees whole `except` and `finally` blocks." A branch's `except Cancelled` calls a helper, which
tries two recalls with `gather`, tolerates their failure, and then refunds. Another branch passes the cancel
on. The charge must be refunded.
--control: the same lines stand in the `except` block itself.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

SDK, SHAPES = "aio", {"ship": 1}
SOURCE = """
def book(context, what):
    return context.step(what, lambda key: bank(what, key, context.id))
def recall(key):
    raise workflow.TerminalError("the van has left")
async def ship(context, control):
    async def undo():
        try:
            await asyncio.gather(context.step("recall 1", recall), context.step("recall 2", recall))
        except workflow.TerminalError:
            pass
        await book(context, "refund")
    async def parcel():
        await book(context, "charge")
        try:
            await context.wait_for("customs")
        except workflow.Cancelled:
            if not control:
                await undo()
                raise
            try:
                await asyncio.gather(context.step("recall 1", recall), context.step("recall 2", recall))
            except workflow.TerminalError:
                pass
            await book(context, "refund")
            raise
    await asyncio.gather(parcel(), context.wait_for("invoice"))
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
