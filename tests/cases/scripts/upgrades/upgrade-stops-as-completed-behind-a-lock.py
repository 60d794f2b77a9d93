"""Unfinished workflows of 0.4.0 must go on after the upgrade. A shipment has two parcels, which use the dock
one at a time, and takes their results with `as_completed`. Each workflow waits for its first parcel's scan
when the SDK is upgraded. Right: all complete once both scans have come.

In the control 0.4.0's SDK stays. It needs METALOG_OLD_BINARY, in a checkout of 0.4.0.
"""

import os
from pathlib import Path

from kit import workflows
from kit.case import CONTROL, PYTHON_SDK, needs, until, verdict
from metalog import workflow

SOURCE = """
async def ship(context, _):
    dock = asyncio.Lock()
    async def load(n):
        async with dock:
            await context.step(f"load {n}", lambda key: bank(f"load {n}", key, context.id))
            return await context.wait_for(f"scan {n}")
    return sum([await it for it in asyncio.as_completed([load(0), load(1)])])
"""

needs("METALOG_OLD_BINARY" in os.environ, "METALOG_OLD_BINARY")
with workflows.World() as w:
    workflows.PYTHON_SDK = str(Path(os.environ["METALOG_OLD_BINARY"]).parents[2] / "clients/python/src")
    w.serve("aio", SOURCE)
    ids = [f"aio/ship/{number}" for number in range(20)]
    for id in ids:
        w.start(id)
    for id in ids:
        w.await_waiting(id)
    if not CONTROL:
        workflows.PYTHON_SDK = PYTHON_SDK
        w.serve("aio", SOURCE)
    for id in ids:
        for parcel in range(2):
            w.signal(id, f"scan {parcel}", 1)

    def retry_the_rest():
        return [id for id in ids if workflow.retry(w.client, id)]

    until(lambda: not retry_the_rest(), 30, 0.5)
    stuck = [id for id in ids if not w.has_ended(id)]
    verdict(not stuck, f"{len(stuck)} of 20 are stuck: {[(w.describe(id), w.calls[id]) for id in stuck[:1]]}")
