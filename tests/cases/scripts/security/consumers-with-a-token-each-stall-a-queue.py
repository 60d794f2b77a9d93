"""300 consumers of one tenant wait at a queue, each with a token of its own, and acknowledge each job at
once. Then 1,000 jobs are put. There is no fault. Right: all are delivered within 40 s, and no acknowledgement
fails. --control: the consumers share one token.
"""

import asyncio
import random
import time
from collections import Counter

import metalog
from kit.case import CONTROL, option, verdict
from kit.secured import SecuredCluster

COUNT, JOBS = option("--consumers", 300), 1000
delivered, failed = Counter(), Counter()


async def consume(queue):
    await asyncio.sleep(random.random())
    while True:
        call = "take"
        try:
            for job in await queue.take(wait=30):
                delivered[job.body] += 1
                call = "ack"
                await job.ack()
        except metalog.MetalogError:
            failed[call] += 1


async def scene(at, tokens):
    producer, *queues = (metalog.Queue(metalog.AsyncClient(at, token=it), "depot/labels") for it in tokens)
    tasks = [asyncio.create_task(consume(queue)) for queue in queues]
    await asyncio.sleep(4)
    await asyncio.gather(*(producer.put(n) for n in range(JOBS)))
    began = time.monotonic()
    while len(delivered) < JOBS and time.monotonic() < began + 40:
        await asyncio.wait(tasks, timeout=0.2)
    return time.monotonic() - began


with SecuredCluster() as c:
    rights = ["--tenant", "depot", "--read", "depot/", "--append", "depot/"]
    tokens = [c.token(*rights, "--read", f"printer/{n}/") for n in range(COUNT)]
    seconds = asyncio.run(scene(c.engine.endpoint, [c.root, *(tokens[:1] * COUNT if CONTROL else tokens)]))
verdict(
    len(delivered) == JOBS and not failed["ack"],
    f"in {seconds:.1f} s, {len(delivered)} jobs had {delivered.total()} deliveries. Failed: {dict(failed)}",
)
