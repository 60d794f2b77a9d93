"""One client knows two engines, and follows more tags than one of them has room for. It also appends twice a
second. Then the last 200 tags each get a record. Right: their followers get them, as in 0.4.0.
--control: it follows few enough for one engine.
"""

import asyncio

import metalog
from kit.case import CONTROL, option, verdict
from kit.local import small_cluster

COUNT = 1000 if CONTROL else option("--tags", 3000)


async def scene(engines):
    client, writer = metalog.AsyncClient(engines), metalog.AsyncClient(engines[1])

    async def work():
        while True:
            await client.append("heartbeats", "")
            await asyncio.sleep(0.5)

    tasks = [asyncio.create_task(work())]
    for n in range(COUNT):
        tasks.append(asyncio.ensure_future(anext(client.follow(f"parcel/{n}"))))
        if n % 200 == 0:
            await asyncio.sleep(0.1)
    await asyncio.sleep(3)
    await asyncio.gather(*(writer.append(f"parcel/{n}", "new") for n in range(COUNT - 200, COUNT)))
    done, _ = await asyncio.wait(tasks[-200:], timeout=option("--patience", 20))
    return sum(not task.exception() for task in done)


with small_cluster(engines=2, set=["engine.memory=" + option("--memory", "16MiB")]) as c:
    served = asyncio.run(scene([node["address"] for node in c.nodes("engine")]))
verdict(served == 200, f"with two engines, {served} of 200 followers got their record")
