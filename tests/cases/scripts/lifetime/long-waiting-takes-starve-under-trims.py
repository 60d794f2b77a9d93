"""Many idle consumers wait in `take(wait=3600)`, in a cluster with a retention. Jobs come one by one.
Right: each job is delivered, also once the consumers have waited for longer than `retention.ids`.
--control: the cluster has no retention. --ids and --age set those in seconds.
"""

import asyncio
import contextlib
import time

import metalog
from kit.case import CONTROL, option, verdict
from kit.local import configured_engine, small_cluster

IDS, AGE, CONSUMERS = option("--ids", 5), option("--age", 5), option("--consumers", 8000)


async def consume(queue, delivered):
    while True:
        for job in await queue.take(wait=3600):
            await job.ack()
            delivered.put_nowait(job)


async def play(address):
    queues = [metalog.Queue(metalog.AsyncClient([address], timeout=60), "mail") for _ in range(50)]
    delivered, slowest = asyncio.Queue(), 0
    consumers = [asyncio.create_task(consume(queues[n % 50], delivered)) for n in range(CONSUMERS)]
    began = time.monotonic()
    while (put_at := time.monotonic()) < began + AGE + IDS + 40:
        await queues[0].put("hello")
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(delivered.get(), 60)
            slowest = max(slowest, time.monotonic() - put_at)
            await asyncio.sleep(0.25)
            continue
        waiting = sum(not it.done() for it in consumers)
        return False, f"the job of second {put_at - began:.0f} went to none of {waiting} consumers in 60 s"
    return (
        True,
        f"the slowest job took {slowest:.1f} s, and {sum(it.done() for it in consumers)} takes failed",
    )


with small_cluster(engines=1, set=[f"retention.ids={IDS}s"] + [f"retention.age={AGE}s"] * (not CONTROL)) as c:
    verdict(*asyncio.run(play(configured_engine(c))))
