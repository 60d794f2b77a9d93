"""Unfinished workflows of 0.4.0 must go on after the upgrade. A shipment packs two parcels side by side, and
loops over the set that `asyncio.wait` gives. Each workflow waits for a scan when the SDK is upgraded.
Right: all complete once both scans have come.

In the control 0.4.0's SDK stays. It needs METALOG_OLD_BINARY, in a checkout of 0.4.0.
"""

from pathlib import Path

from kit import workflows
from kit.case import CONTROL, PYTHON_SDK, old_binary, until, verdict
from metalog import workflow

SOURCE = """
async def ship(context, _):
    packing = [asyncio.create_task(context.step(f"pack {n}", lambda key, n=n: n)) for n in range(2)]
    done, _ = await asyncio.wait(packing)
    for task in done:
        await context.step(f"load {task.result()}", lambda key: bank("load", key, context.id))
        await context.wait_for("scan")
"""

old_sdk = str(Path(old_binary("0.4.0")).parents[2] / "clients/python/src")
with workflows.World() as w:
    workflows.PYTHON_SDK = old_sdk
    w.serve("aio", SOURCE)
    ids = [f"aio/ship/{number}" for number in range(20)]
    for id in ids:
        w.start(id)
    for id in ids:
        w.await_waiting(id)
    workflows.PYTHON_SDK = old_sdk if CONTROL else PYTHON_SDK
    w.serve("aio", SOURCE)
    for id in ids:
        for parcel in range(2):
            w.signal(id, "scan", parcel)
    until(lambda: not [id for id in ids if workflow.retry(w.client, id)], 30, 0.5)
    stuck = [id for id in ids if not w.has_ended(id)]
    verdict(not stuck, f"{len(stuck)} of 20 are stuck: {[(w.describe(id), w.calls[id]) for id in stuck[:1]]}")
