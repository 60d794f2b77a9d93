"""docs/cancelling.md of 0.4.0: a cancelled task "finishes its plain steps", and only a handler that waits for
an asyncio *lock* needs a shield. A workflow keeps its one bank terminal in an `asyncio.Queue`, as a pool. A
branch has charged a parcel, and is cancelled during a plain step. It then borrows the terminal to refund.

- `finally`: in a `finally` block.
- `handler`: in a handler of the step's `TerminalError`.
- `shield`: in a `finally` block, under `asyncio.shield`, as the manual now advises.

Right, and what 0.4.0 does: the workflow ends, and the charge is refunded. In the control, the plain step that
had the terminal has ended before.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World

SOURCE = """
async def ship(context, way):
    call = lambda what: lambda key: bank(what, key, context.id)
    terminals = asyncio.Queue()
    terminals.put_nowait("terminal")
    async def at_terminal(name):
        terminal = await terminals.get()
        try:
            await context.step(name, call(name))
        finally:
            terminals.put_nowait(terminal)
    async def book(key):
        await bank("book", key, context.id)
        if way == "handler":
            raise workflow.TerminalError("no room")
    async def parcel():
        await at_terminal("charge")
        try:
            await context.step("book", book)
        except workflow.TerminalError:
            await at_terminal("refund")
        finally:
            if way == "finally":
                await at_terminal("refund")
            elif way == "shield":
                await asyncio.shield(at_terminal("refund"))
    task, duty = asyncio.create_task(parcel()), asyncio.create_task(at_terminal("duty"))
    await context.wait_for("withdrawn")
    task.cancel()
    await asyncio.wait([task, duty])
"""

with World() as w:
    w.serve("aio", SOURCE)
    findings = []
    for way in "finally", "handler", "shield":
        id = f"aio/ship/{way}"
        book, duty = w.bank.delay("book", id), w.bank.delay("duty", id)
        w.start(id, way)
        given(book.reached.wait(30) and duty.reached.wait(30), "it didn't get to its steps")
        if CONTROL:
            duty.opened.set()
            given(until(lambda id=id: "step/duty" in w.ids(id)), w.describe(id))
        w.signal(id, "withdrawn")
        book.opened.set()
        given(until(lambda id=id: "step/book" in w.ids(id)), w.describe(id))
        duty.opened.set()
        ended = until(lambda id=id: w.has_ended(id), 10)
        effects = w.bank.effects(id)
        findings.append((way, ended and "refund" in effects, f"it is {w.describe(id)}, with {effects}"))
    finish(findings)
