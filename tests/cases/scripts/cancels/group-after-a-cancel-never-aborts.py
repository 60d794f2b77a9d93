"""After a cancel, "later operations work as usual". A workflow catches its cancel, leaves the handler, and
settles up in a `TaskGroup`. One task is declined at once. The other must be cancelled: it charges
instalments, or polls.
--control: a signal ends the wait, and no cancel.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World
from metalog import workflow

SOURCE = """
import itertools
def decline(key):
    raise workflow.TerminalError("no")
async def settle(context, sibling):
    try:
        await context.wait_for("end of contract")
    except workflow.Cancelled:
        pass
    async with asyncio.TaskGroup() as group:
        group.create_task(context.step("check", decline))
        group.create_task(sibling())
async def instalments(context, _):
    async def charge():
        for n in range(10):
            await context.step(f"charge {n}", lambda key: bank("charge", key, context.id), cancellable=True)
    await settle(context, charge)
async def polling(context, _):
    async def poll():
        for n in itertools.count():
            await context.step(f"poll {n}", lambda key: asyncio.sleep(0.2), cancellable=True)
    await settle(context, poll)
"""
with World() as w:
    w.serve("aio", SOURCE)
    ids = ["aio/instalments/1", "aio/polling/1"]
    for id in ids:
        w.start(id)
        w.await_waiting(id)
        w.signal(id, "end of contract") if CONTROL else workflow.cancel(w.client, id)
    until(lambda: all(map(w.has_ended, ids)), 15)
    charges = len(w.bank.effects(ids[0]))
    finish(
        [
            ("instalments", charges <= 1, f"{charges} charges"),
            ("polling", bool(w.has_ended(ids[1])), f"{w.describe(ids[1])}, {len(w.ids(ids[1]))} records"),
        ]
    )
