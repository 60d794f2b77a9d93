"""A deterministic workflow goes through 600 parcels with `asyncio.gather`. Only parcels that need it get a
step, and only the last does. Beside that it listens for a recall. The first run works. The code never
changes and nothing fails, so the replay must work too. --control: 200 parcels.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World

PYTHON = """
async def container(context, parcels):
    async def insure(n, parcel):
        if parcel["value"] > 100:
            await context.step(f"insure {n}", lambda key: bank("insure", key, context.id))
    async def declare(n, parcel):
        if parcel["abroad"]:
            await context.step(f"declare {n}", lambda key: bank("declare", key, context.id))
    recall = asyncio.create_task(context.wait_for("recall"))
    await context.step("charge", lambda key: bank("charge", key, context.id))
    for n, parcel in enumerate(parcels):
        await asyncio.gather(insure(n, parcel), declare(n, parcel))
    await context.wait_for("scan")
    return "recalled" if recall.done() else "shipped"
"""
with World() as w:
    w.serve("aio", PYTHON)
    id = "aio/container/1"
    w.start(
        id, [{"value": 10, "abroad": False}] * (199 if CONTROL else 599) + [{"value": 500, "abroad": True}]
    )
    until(lambda: w.is_waiting(id, "scan"))
    w.signal(id, "scan")
    status = until(lambda: w.has_ended(id))
    finish(
        [
            (
                "aio",
                status and status.result == "shipped",
                f"the bank booked {w.bank.effects(id)}, and the container is {w.describe(id)}",
            )
        ]
    )
