"""An asyncio branch prints a label and, beside that, waits for an approval and then charges. The charge has
an `undo`, so it is cancellable. The order is withdrawn while the label is still being printed, and the
workflow cancels the branch. It "finishes its plain steps, and gets `CancelledError` at a wait, or at a step
with `cancellable=True`". So an approval that comes afterwards must lead to no charge.

In the control the label is done before the order is withdrawn.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World

SOURCE = """
async def ship(context, has_group):
    call = lambda what: lambda key, *done: bank(what, key, context.id)
    async def pay():
        await context.wait_for("approved", cancellable=True)
        await context.step("charge", call("charge"), undo=call("refund"), cancellable=True)
    async def fulfil():
        if not has_group:
            return await asyncio.gather(context.step("label", call("label")), pay())
        async with asyncio.TaskGroup() as group:
            group.create_task(context.step("label", call("label")))
            group.create_task(pay())
    work = asyncio.create_task(fulfil())
    await context.wait_for("withdrawn")
    work.cancel()
    await context.step("confirm", call("confirm"))
    return "withdrawn"
"""

with World() as w:
    w.serve("aio", SOURCE)
    findings = []
    for way in "gather", "TaskGroup":
        id = f"aio/ship/{way}"
        label, confirm = w.bank.delay("label", id), w.bank.delay("confirm", id)
        w.start(id, way == "TaskGroup")
        label.await_it("the label")
        if CONTROL:
            label.open()
            w.await_waiting(id)
        w.signal(id, "withdrawn")
        confirm.await_it("the confirmation")
        w.signal(id, "approved")
        until(lambda id=id: "charge" in w.bank.effects(id), 3)
        label.open()
        confirm.open()
        until(lambda id=id: w.has_ended(id), 30)
        books = w.bank.effects(id)
        right = bool(w.has_ended(id)) and "charge" not in books
        findings.append((way, right, f"it is {w.describe(id)}, and the bank has {books}"))
    finish(findings)
