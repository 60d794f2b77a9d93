"""docs/workflows.md: code that doesn't fit a history stops before it has any effect, and a rollback frees
the workflow. Twenty parcels use a dock in turn, under `as_completed`. While the first waits for the door, a
deploy reverses the list, and is then rolled back. Only this release's SDK runs. Right: the workflows
complete.

--control: the deploy keeps the order.
"""

import time

from kit.case import CONTROL, until, verdict
from kit.workflows import World
from metalog import workflow

SOURCE = """
async def ship(context, _):
    dock, loaded = asyncio.Lock(), []
    async def load(n):
        async with dock:
            loaded.append(await context.step(f"load {n}", lambda key: bank(f"load {n}", key, context.id)))
            if len(loaded) == 1:
                await context.wait_for("door")
            if len(loaded) == 10:
                await context.wait_for("departed")
    for it in asyncio.as_completed([load(n) for n in range(20)]):
        await it
"""

with World() as w:
    good = w.serve("aio", SOURCE)
    ids = [f"aio/ship/{number}" for number in range(20)]
    for id in ids:
        w.start(id)
    for id in ids:
        w.await_waiting(id)
    w.serve("aio", SOURCE if CONTROL else SOURCE.replace("range(20)", "reversed(range(20))"))
    for id in ids:
        w.signal(id, "door")
    time.sleep(8)
    w.routes["aio"] = good
    for id in ids:
        w.signal(id, "departed")
    until(lambda: not [id for id in ids if workflow.retry(w.client, id)], 15, 0.5)
    stuck = [id for id in ids if not w.has_ended(id)]
    seen = [(w.describe(id), w.calls[id], w.bank.effects(id)) for id in stuck[:1]]
    verdict(not stuck, f"{len(stuck)} of 20 are stuck: {seen}")
