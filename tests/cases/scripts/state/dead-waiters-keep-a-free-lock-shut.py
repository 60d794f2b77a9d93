"""A machine with an engine and 100 callers that wait for a lock crashes. The holder, elsewhere, releases it.
Right: a live caller gets the free lock within 30 s, which is ten leases. `acquire` gives None only if others
have had the lock for its whole wait.
--control: only the callers' process dies, and not their engine.
"""

import os
import sys
import time

import metalog
from kit.case import CONTROL, PYTHON_SDK, given, spawn, until, verdict
from kit.local import Engine, small_cluster

WAITERS = """
import asyncio, sys, metalog
async def main():
    lock = metalog.Lock(metalog.AsyncClient(sys.argv[1]), "press", lease=3)
    await asyncio.gather(*(lock.acquire() for _ in range(100)))
asyncio.run(main())
"""

with small_cluster(engines=2) as c:
    alive, doomed = c.nodes("engine")
    client, engine = metalog.Client(alive["address"]), Engine(alive["http"])
    holder = metalog.Lock(client, "press", lease=60)
    fence = holder.acquire()
    waiters = spawn(
        sys.executable, "-c", WAITERS, doomed["address"], env=os.environ | {"PYTHONPATH": PYTHON_SDK}
    )
    given(until(lambda: engine.get("/v1/locks", name="press")[1]["waiting"] == 100), "they don't all wait")
    if not CONTROL:
        c.kill(doomed)
    waiters.kill()
    time.sleep(3)
    holder.release(fence)
    began = time.monotonic()
    got = metalog.Lock(client, "press", lease=3).acquire(wait=30)
    shown = engine.get("/v1/locks", name="press")[1]
    verdict(got, f"acquire gave {got} after {time.monotonic() - began:.1f} s, and the lock shows {shown}")
