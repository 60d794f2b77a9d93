"""Each task of a TaskGroup waits for a veto, and charges in `except WaitTimeout`, two at a time. Two have
charged and await their receipts when the group fails, or the workflow is cancelled. Right: the failure starts
no further charge, and the cancel at most the two that get the freed places.
--control: the tasks charge after the `except` block.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World
from metalog import workflow

SOURCE = """
async def payout(context, control):
    limiter = asyncio.Semaphore(2)
    async def charge(n):
        async with limiter:
            await context.step(f"charge {n}", lambda key: bank(f"charge {n}", key, context.id),
                               cancellable=True)
            await context.wait_for(f"receipt {n}")
    async def pay(n):
        try:
            return await context.wait_for(f"veto {n}", timeout=0.1)
        except workflow.WaitTimeout:
            if not control:
                return await charge(n)
        await charge(n)
    async def audit():
        await context.wait_for("fraud")
        raise workflow.TerminalError("fraud")
    async with asyncio.TaskGroup() as group:
        for job in (*map(pay, range(8)), audit()):
            group.create_task(job)
"""


def awaits_receipts(id):
    status = w.show(id)
    kinds = sorted(it.split()[0] for it in status.events)
    return status.state == "waiting" and kinds == ["fraud", "receipt", "receipt"]


with World() as w:
    w.serve("aio", SOURCE)
    findings = []
    for how, allowed in (("failed", 2), ("cancelled", 4)):
        w.start(id := f"aio/payout/{how}", CONTROL)
        given(until(lambda id=id: awaits_receipts(id), 60), w.describe(id))
        if how == "failed":
            w.signal(id, "fraud")
        else:
            workflow.cancel(w.client, id)
        given(until(lambda id=id: w.has_ended(id), 60), w.describe(id))
        count = len(w.bank.effects(id))
        findings.append(
            (id, count <= allowed, f"{w.describe(id)}, with {count} charges, of which 2 came before")
        )
    finish(findings)
