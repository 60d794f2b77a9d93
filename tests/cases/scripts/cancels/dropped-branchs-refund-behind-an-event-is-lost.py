"""docs/cancelling.md of 0.4.0: a cancelled task "finishes its plain steps, and gets `CancelledError` at a
wait", and only a handler that waits for an asyncio *lock* needs a shield. A branch has charged a parcel, and
is cancelled during a plain step that books it. The booking is refused, and the handler refunds the charge.

- `event`: it first awaits an event, which says that a plain step has closed the manifest.
- `queue`: it puts the refund into a bounded queue, whose worker is in a plain step.
- `finally`: the booking succeeds, and the event and the refund are in a `finally`.

Right, and what 0.4.0 does: the workflow ends, and the charge is refunded. In the control, the other plain
step has ended before.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World

SOURCE = """
async def ship(context, way):
    call = lambda what: lambda key: bank(what, key, context.id)
    closed, refunds = asyncio.Event(), asyncio.Queue(1)
    refunds.put_nowait("mail")
    async def office():
        await context.step("manifest", call("manifest"))
        closed.set()
        while name := await refunds.get():
            await context.step(name, call(name))
    async def book(key):
        await bank("book", key, context.id)
        if way != "finally":
            raise workflow.TerminalError("no room")
    async def parcel():
        await context.step("charge", call("charge"))
        try:
            await context.step("book", book)
        except workflow.TerminalError:
            if way == "queue":
                await refunds.put("refund")
            else:
                await closed.wait()
                await context.step("refund", call("refund"))
        finally:
            if way == "finally":
                await closed.wait()
                await context.step("refund", call("refund"))
    clerk, task = asyncio.create_task(office()), asyncio.create_task(parcel())
    await context.wait_for("withdrawn")
    task.cancel()
    await asyncio.wait([task])
    await refunds.put(None)
    await clerk
"""

with World() as w:
    w.serve("aio", SOURCE)
    findings = []
    for way in "event", "queue", "finally":
        id = f"aio/ship/{way}"
        book, manifest = w.bank.delay("book", id), w.bank.delay("manifest", id)
        w.start(id, way)
        given(book.reached.wait(30) and manifest.reached.wait(30), "it didn't get to its steps")
        if CONTROL:
            manifest.opened.set()
            given(until(lambda id=id: "step/mail" in w.ids(id)), w.describe(id))
        w.signal(id, "withdrawn")
        book.opened.set()
        given(until(lambda id=id: "step/book" in w.ids(id)), w.describe(id))
        manifest.opened.set()
        ended = until(lambda id=id: w.has_ended(id), 10)
        effects = w.bank.effects(id)
        findings.append((way, ended and "refund" in effects, f"it is {w.describe(id)}, with {effects}"))
    finish(findings)
