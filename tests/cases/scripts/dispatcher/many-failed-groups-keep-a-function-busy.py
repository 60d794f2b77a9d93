"""An asyncio workflow gathers 1,000 parcels, each with a `TaskGroup` of its own. A step of each group is
declined, and its handler refunds under one semaphore of ten. That must take the function at most five times
the CPU that it takes with `gather` in place of the groups. --control: both use `gather`. --parcels N.
"""

from kit.case import CONTROL, cpu_seconds, given, option, until, verdict
from kit.workflows import World

SOURCE = """
def decline(_):
    raise workflow.TerminalError("declined")
async def batch(context, input):
    count, has_groups = input
    limiter = asyncio.Semaphore(10)
    async def ship(n):
        try:
            await context.step(f"ship {n}", decline)
        except workflow.TerminalError:
            async with limiter:
                await context.step(f"refund {n}", str)
            raise
    async def parcel(n):
        branches = ship(n), context.step(f"label {n}", str)
        try:
            if has_groups:
                async with asyncio.TaskGroup() as group:
                    for branch in branches:
                        group.create_task(branch)
            else:
                await asyncio.gather(*branches)
        except* workflow.TerminalError:
            pass
    await asyncio.gather(*map(parcel, range(count)))
"""
COUNT, MOST = option("--parcels", 1000), 5


def work(id, has_groups, most_seconds):
    """Gives the CPU time until it has ended, or has taken too much."""
    before = cpu_seconds(process)
    w.start(id, [COUNT, has_groups])
    is_over = until(lambda: w.has_ended(id) or cpu_seconds(process) - before > most_seconds, 300, 0.3)
    given(is_over, f"it neither ends nor works: {w.describe(id)}")
    return cpu_seconds(process) - before


with World() as w:
    process = w.serve("aio", SOURCE)
    usual = max(work("aio/batch/gathered", False, 100), 0.1)
    taken = work(id := "aio/batch/grouped", not CONTROL, MOST * usual)
    refunds = sum(it.startswith("step/refund") for it in w.ids(id))
    verdict(
        refunds == COUNT and taken <= MOST * usual,
        f"{refunds} of {COUNT} refunds after {taken:.1f} s of CPU, against {usual:.1f} s with `gather`",
    )
