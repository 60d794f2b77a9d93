"""The replicas of one shard can't reach those of another, which others keep writing to. 300 appends need a
link between the two. Another client's append, from the same home to a third shard, must succeed. The control
has no such 300.
"""

import asyncio

import metalog
from kit.case import CONTROL, verdict
from kit.network import Net

with Net(routed=True, storage=9, shards=3, engines=1) as c:
    (home, other_home), (sound, _), (far, _) = (tags[:2] for tags in c.tags_by_shard("engine0", 2))
    shards = c.status()["shards"]
    c.cut(shards[0]["replicas"], shards[2]["replicas"])

    async def main():
        busy, other = (metalog.AsyncClient(c.address("engine0"), timeout=limit) for limit in (60, 15))

        async def keep_writing():
            while True:
                await other.append(far, b"x")
                await asyncio.sleep(0.1)

        tasks = [asyncio.create_task(keep_writing())]
        tasks += [
            asyncio.create_task(busy.append(home, b"x", also=[far])) for _ in range(0 if CONTROL else 300)
        ]
        await asyncio.sleep(2)
        try:
            await other.append(other_home, b"x", also=[sound])
        except metalog.MetalogError as error:
            return False, error
        return True, "it was acknowledged"

    verdict(*asyncio.run(main()))
