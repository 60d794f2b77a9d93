"""workflows.md says of `patched` that old and new code may serve side by side. Twenty workflows begin on a
canary with the patch, which then gets one call in ten. Each is signalled. Right: all have ended 20 s later.
--control: the other nine calls go to new code too.
"""

import random
import time

from kit.case import CONTROL, until, verdict
from kit.workflows import World

SOURCE = """
async def ship(context, order):
    if %s:
        await context.step("fraud", lambda key: bank("fraud", key, context.id))
    await context.step("charge", lambda key: bank("charge", key, context.id))
    await context.wait_for("customs")
"""
NEW = SOURCE % 'context.patched("fraud")'
with World() as w:
    fleet, canary = w.serve("py", NEW if CONTROL else SOURCE % "False"), w.serve("py", NEW)
    ids = [f"py/ship/{n}" for n in range(20)]
    for id in ids:
        w.start(id)
        w.await_waiting(id)
    w.route = lambda id, headers, body: w.forward(canary if random.random() < 0.1 else fleet, headers, body)
    w.calls.clear()
    began = time.monotonic()
    for id in ids:
        w.signal(id, "customs")
    until(lambda: all(map(w.has_ended, ids)), 20)
    left = [id for id in ids if not w.has_ended(id)]
    saw = (
        f"{len(left)} of 20 are unfinished after {time.monotonic() - began:.1f} s and {w.calls.total()} calls"
    )
    verdict(not left, saw + "".join(f"; {w.describe(id)}" for id in left[:1]))
