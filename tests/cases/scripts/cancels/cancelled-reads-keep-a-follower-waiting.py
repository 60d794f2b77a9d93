"""A server long-polls for its callers on one AsyncClient, and cancels each read when its caller leaves. At
most 500 are ever pending. After 8,000, on an engine with 16 MiB, the client has nothing pending. A follower
on it must then get a new record promptly. In the control the reads end by their own short wait.
"""

import asyncio
import contextlib

import metalog
from kit.case import CONTROL, option, verdict
from kit.secured import SecuredCluster


async def scene(c):
    client = metalog.AsyncClient(c.engine.endpoint, token=c.root)
    for _ in range(option("--reads", 8000) // 500):
        reads = [
            asyncio.create_task(client.read(f"parcel/{n}", wait=0.01 if CONTROL else 600)) for n in range(500)
        ]
        await asyncio.wait(reads, timeout=10 if CONTROL else 0.1)
        for read in reads:
            read.cancel()
        await asyncio.gather(*reads, return_exceptions=True)
    coming = asyncio.ensure_future(anext(client.follow("orders")))
    await asyncio.sleep(2)
    await client.append("orders", "new")
    with contextlib.suppress(TimeoutError):
        return await asyncio.wait_for(coming, 20)


with SecuredCluster(settings={"engine.memory": option("--memory", "16MiB")}) as c:
    record = asyncio.run(scene(c))
    refusals = c.engine.metric("engine_overloaded_total")
verdict(
    record, f"within 20 s the follower got {record}; the engine refused {refusals:.0f} reads as overloaded"
)
