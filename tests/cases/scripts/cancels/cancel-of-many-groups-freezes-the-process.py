"""An asyncio workflow gathers 1,000 parcels. Each waits for two events in a `TaskGroup` of its own, and
refunds after a cancel. That must take the function at most 30 times the CPU that it takes with `gather` in
place of the groups. --control: both workflows use `gather`. --parcels N.
"""

from kit.case import CONTROL, cpu_seconds, given, option, until, verdict
from kit.workflows import World
from metalog import workflow

SOURCE = """
async def batch(context, input):
    count, has_groups = input
    async def parcel(n):
        await context.step(f"charge {n}", str)
        try:
            if has_groups:
                async with asyncio.TaskGroup() as group:
                    group.create_task(context.wait_for(f"customs {n}"))
                    group.create_task(context.wait_for(f"carrier {n}"))
            else:
                await asyncio.gather(context.wait_for(f"customs {n}"), context.wait_for(f"carrier {n}"))
        except* workflow.Cancelled:
            await context.step(f"refund {n}", str, cancellable=False)
            raise
    await asyncio.gather(*map(parcel, range(count)))
async def other(context, _):
    return 1
"""
COUNT, MOST = option("--parcels", 1000), 30


def cancel(id, has_groups, most_seconds):
    """Gives the CPU time until it has ended, or has taken too much."""
    w.start(id, [COUNT, has_groups])
    w.await_waiting(id)
    before = cpu_seconds(process)
    given(workflow.cancel(w.client, id), "the cancel was refused")
    is_over = until(lambda: w.has_ended(id) or cpu_seconds(process) - before > most_seconds, 300, 0.3)
    given(is_over, f"it neither ends nor works: {w.describe(id)}")
    return cpu_seconds(process) - before


with World() as w:
    process = w.serve("aio", SOURCE)
    usual = max(cancel("aio/batch/gathered", False, 100), 0.1)
    taken = cancel(id := "aio/batch/grouped", not CONTROL, MOST * usual)
    refunds = sum(it.startswith("step/refund") for it in w.ids(id))
    w.start(other := "aio/other/1")
    until(lambda: w.has_ended(other), 5)
    verdict(
        refunds == COUNT,
        f"{refunds} of {COUNT} refunds after {taken:.1f} s of CPU, against {usual:.1f} s with `gather`; "
        f"a bystander is {w.describe(other)}",
    )
