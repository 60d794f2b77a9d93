"""A workflow fails while ten charges with `cancellable=True` queue at a limiter, and drops a branch whose
`finally` block needs that limiter. Right: no charge that was queued is made after the failure.
--control: the `finally` block doesn't use the limiter.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
def decline(key):
    raise workflow.TerminalError("declined")
async def payout(context, control):
    limiter, failed = asyncio.Semaphore(2), asyncio.Event()
    async def charge(n, key):
        await failed.wait()
        await bank(f"charge {n}", key, context.id)
    async def pay(n):
        async with limiter:
            await context.step(f"charge {n}", lambda key: charge(n, key), cancellable=True)
    async def watch():
        try:
            await context.wait_for("alarm")
        finally:
            async with asyncio.Lock() if control else limiter:
                await context.step("unwatch", lambda key: bank("unwatch", key, context.id))
    watcher = asyncio.create_task(watch())
    try:
        await asyncio.gather(context.step("check", decline), *map(pay, range(10)))
    finally:
        failed.set()
        watcher.cancel()
"""
with World() as w:
    w.serve("aio", SOURCE)
    w.start(id := "aio/payout/1", CONTROL)
    given(until(lambda: w.has_ended(id), 60), w.describe(id))
    queued = [it for it in w.bank.effects(id) if it not in ("charge 0", "charge 1", "unwatch")]
    verdict(not queued, f"{w.describe(id)}, and the queued charges that were made are {queued}")
