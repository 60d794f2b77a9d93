"""docs/state.md: a lock's block renews its lease, and only a holder "that is frozen or cut off for a whole
lease" loses it. One process stays in `with lock`, with the default lease. Within a second, 500 functions
begin to wait for the lock, each with a token of its own. There is no fault. Right: none gets it.
--control: those functions share one token.
"""

import asyncio
import os
import random
import time

import metalog
from kit.callers import python
from kit.case import CONTROL, given, later, option, verdict
from kit.secured import SecuredCluster

COUNT, WAIT = option("--waiters", 500), option("--wait", 600.0)
HOLDER = """
with metalog.Lock(c, "locks/press") as fence:
    print(fence)
    sys.stdin.readline()
"""


async def scene(c, tokens):
    fences, slowest = [], 0
    at = [engine.endpoint for engine in c.engines]

    async def ask(n, token):
        lock = metalog.Lock(metalog.AsyncClient(at[n % len(at)], token=token), "locks/press")
        await asyncio.sleep(random.random())
        while True:
            try:
                if fence := await lock.acquire(wait=WAIT):
                    return fences.append(fence)
            except metalog.MetalogError:
                await asyncio.sleep(1)

    tasks = [asyncio.create_task(ask(*it)) for it in enumerate(tokens)]
    other = metalog.Lock(metalog.AsyncClient(at[0], token=c.root), "locks/other")
    began, own = time.monotonic(), await other.acquire()
    while not fences and (now := time.monotonic()) < began + option("--seconds", 30):
        await other.renew(own)
        slowest = max(slowest, time.monotonic() - now)
        await asyncio.sleep(0.3)
    for task in tasks:
        task.cancel()
    return fences, time.monotonic() - began, slowest


with SecuredCluster(engines=option("--engines", 1)) as c:
    rights = ["--read", "locks/", "--append", "locks/", "--tenant", "depot"]
    tokens = [c.token(*rights, "--read", f"shipment/{n}/") for n in range(COUNT)]
    os.environ["METALOG_TOKEN"] = tokens[0] if CONTROL else c.token(*rights)
    holder = python(c.engine.endpoint, HOLDER)
    later(holder.kill)
    given((held := holder.stdout.readline().strip()).isdigit(), held)
    fences, seconds, slowest = asyncio.run(scene(c, tokens[:1] * COUNT if CONTROL else tokens))
    given(holder.poll() is None and slowest < 3, f"the machine is too slow: a call took {slowest:.1f} s")
    verdict(
        not fences,
        f"within {seconds:.0f} s, waiters got the fences {fences} while {held} was in its block. "
        f"Another lock's slowest renewal took {slowest:.2f} s",
    )
