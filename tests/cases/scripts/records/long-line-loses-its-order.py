"""200 callers begin to wait for a lock, one after another, and through two engines. Right: they get it in
that order. --control: there are 120.
"""

import asyncio

import metalog
from kit.case import CONTROL, verdict
from kit.local import small_cluster

FIRST = 50 if CONTROL else 130


async def main(addresses):
    near, far = (metalog.Lock(metalog.AsyncClient([it]), "locks/press", lease=60) for it in addresses)
    order, waiters = [], []

    async def work(lock, group):
        async with lock:
            order.append(group)

    async with near:
        for group, (lock, count) in enumerate([(near, FIRST), (far, 35), (near, 35)]):
            waiters += [asyncio.create_task(work(lock, group)) for _ in range(count)]
            await asyncio.sleep(3)
    await asyncio.gather(*waiters)
    return order


with small_cluster() as c:
    order = asyncio.run(main([it["address"] for it in c.nodes("engine")]))
    verdict(order == sorted(order), f"three groups came 3 s apart, and the last to get it were {order[-70:]}")
