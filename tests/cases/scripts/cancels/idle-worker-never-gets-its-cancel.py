"""An asyncio workflow has a worker at a queue, and ends it as asyncio's manual does: `join`, `cancel`,
`gather`. Another branch long-polls a carrier with plain steps until that is done. Nothing fails, and the
workflow isn't cancelled. The worker has no step to finish, so it must get its `CancelledError`, and the
workflow must end within 300 polls.

In the control the polls have `cancellable=True`.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
async def ship(context, marked):
    call = lambda what: lambda key: bank(what, key, context.id)
    parcels, is_packed = asyncio.Queue(), asyncio.Event()
    async def work():
        while True:
            await context.step(f"pack {await parcels.get()}", call("pack"))
            parcels.task_done()
    async def pack():
        worker = asyncio.create_task(work())
        parcels.put_nowait(1)
        await parcels.join()
        worker.cancel()
        await asyncio.gather(worker, return_exceptions=True)
        is_packed.set()
    async def track():
        n = 0
        while not is_packed.is_set():
            await context.step(f"poll {(n := n + 1)}", call("poll"), cancellable=marked or None)
    await asyncio.gather(pack(), track())
"""
ID = "aio/ship/1"

with World() as w:
    w.serve("aio", SOURCE)
    w.start(ID, CONTROL)
    given(until(lambda: w.has_ended(ID) or w.bank.calls["poll", ID] > 300, 60), f"it is {w.describe(ID)}")
    verdict(bool(w.has_ended(ID)), f"after {w.bank.calls['poll', ID]} polls it is {w.describe(ID)}")
