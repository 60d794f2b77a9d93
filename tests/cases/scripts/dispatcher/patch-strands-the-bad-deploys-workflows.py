"""A deploy puts a step before the charge without `patched`. Older workflows stop with `HistoryMismatch`,
whose message says to put the change under `context.patched`. One workflow has begun meanwhile. The team
follows that advice. Right: both workflows complete. --control: no workflow begins during the bad deploy.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
async def ship(context, order):
    if %s:
        await context.step("fraud", lambda key: bank("fraud", key, context.id))
    await context.step("charge", lambda key: bank("charge", key, context.id))
    await context.wait_for("customs")
"""
with World() as w:
    old, during = ids = ["py/ship/old", "py/ship/during"]
    w.serve("py", SOURCE % "False")
    w.start(old)
    w.await_waiting(old)
    w.serve("py", SOURCE % "True")
    w.signal(old, "customs")
    given(until(lambda: "context.patched" in (w.show(old).error or ""), 30), w.describe(old))
    if CONTROL:
        ids.remove(during)
    else:
        w.start(during)
        w.await_waiting(during)
    w.serve("py", SOURCE % 'context.patched("fraud")')
    for id in ids:
        w.signal(id, "customs")
    verdict(until(lambda: all(map(w.has_ended, ids)), 20), [f"{id}: {w.describe(id)}" for id in ids])
