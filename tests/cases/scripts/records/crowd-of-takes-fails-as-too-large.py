"""A queue has a backlog of jobs with several delays, which all come due while its consumers are away. Then
3,000 consumers each ask for one job. Right: no take fails for good.
--control: all delayed jobs have one delay.
"""

import asyncio
from collections import Counter

import metalog
from kit.case import CONTROL, in_time, verdict
from kit.local import configured_engine, small_cluster

DELAYS = [40] * 4 if CONTROL else [40, 20, 10, 6]


async def play(address):
    queues = [metalog.Queue(metalog.AsyncClient([address], timeout=60), "mail") for _ in range(100)]
    for delay in DELAYS:
        await asyncio.gather(*(queues[0].put(n, delay=delay) for n in range(1100)))
    in_time(not await queues[0].take(wait=1), "a job came due before a consumer had looked")
    await asyncio.gather(*(queues[0].put(n) for n in range(1100)))
    await asyncio.sleep(max(DELAYS))
    await asyncio.gather(*(it.client.tail() for it in queues))
    return await asyncio.gather(*(it.take(wait=5) for it in queues * 30), return_exceptions=True)


with small_cluster(engines=1) as c:
    answers = asyncio.run(play(configured_engine(c)))
    errors = Counter(f"{it}, retry={it.retry}" for it in answers if isinstance(it, Exception))
    verdict(not errors, f"{errors.total()} of {len(answers)} takes failed: {errors.most_common(1)}")
