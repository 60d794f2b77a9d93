"""An import puts 2,000 jobs, which get done. 100 others then die. An operator looks at those dead letters,
by taking them and giving them back. Then the import is run again, with the same IDs.
Right: each of its puts is told `duplicate`, and the engine stays within three times `engine.memory`.
--control: nobody looks at the dead letters. --letters and --bytes set their number and size.
"""

import asyncio
import re
from collections import Counter
from pathlib import Path

import metalog
from kit.case import CONTROL, given, option, verdict
from kit.local import small_cluster

JOBS, LETTERS, BODY = 2000, option("--letters", 100), "x" * option("--bytes", 20_000)


def put_all(queue, kind, count, body):
    return asyncio.gather(*(queue.put(body, id=f"{kind}{n}") for n in range(count)), return_exceptions=True)


async def settle_all(queue, count, how):
    jobs = []
    while len(jobs) < count:
        given(taken := await queue.take(100, wait=30), "jobs are missing")
        jobs += taken
    await asyncio.gather(*map(how, jobs))


async def play(address):
    queue = metalog.Queue(metalog.AsyncClient([address]), "mail", attempts=1)
    await put_all(queue, "good", JOBS, "hello")
    await settle_all(queue, JOBS, metalog.Job.ack)
    await put_all(queue, "bad", LETTERS, BODY)
    await settle_all(queue, LETTERS, metalog.Job.retry)
    if not CONTROL:
        await settle_all(queue.dead_letters, LETTERS, metalog.Job.retry)
    return await put_all(queue, "good", JOBS, "hello")


with small_cluster(engines=1) as c:
    (engine,) = c.nodes("engine")
    errors = Counter(it.code for it in asyncio.run(play(engine["address"])) if isinstance(it, Exception))
    peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{engine['pid']}/status").read_text())[1]) >> 10
    verdict(
        not errors and peak < 3 * 256,
        f"{errors.total()} of {JOBS} repeats failed {list(errors)}; the engine took {peak} MiB",
    )
