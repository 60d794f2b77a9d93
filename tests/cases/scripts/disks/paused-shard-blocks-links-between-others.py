"""300 appends have a further tag on a paused shard. Another client's append, whose two tags are on healthy
shards, must succeed.
"""

import asyncio
import sys
import time

import metalog
from kit.case import CONTROL
from kit.local import Cluster, client_of

with Cluster(engines=1, storage=9, shards=3, set="storage.segment=4MiB") as c:
    client, tags = client_of(c), {0: [], 1: [], 2: []}

    def counts():
        return [shard["records"] for shard in c.status()["shards"]]

    for n in range(200):
        before = counts()
        client.append(f"t/{n}", b"x")
        grown = [shard for shard, count in enumerate(counts()) if count != before[shard]]
        if len(grown) == 1:
            tags[grown[0]].append(f"t/{n}")
        if all(len(some) >= 2 for some in tags.values()):
            break
    endpoint, replicas = c.nodes("engine")[0]["address"], c.status()["shards"][0]["replicas"]
    c.pause(*(node for node in c.nodes("storage") if node["name"] in replicas))

    async def main():
        busy, other = metalog.AsyncClient(endpoint, timeout=6), metalog.AsyncClient(endpoint, timeout=3)
        stuck = [
            asyncio.create_task(busy.append(tags[1][1], b"x", also=[tags[0][0]]))
            for _ in range(0 if CONTROL else 300)
        ]
        await asyncio.sleep(0.5)
        began = time.monotonic()
        try:
            await other.append(tags[1][0], b"x", also=[tags[2][0]])
            failure = None
        except metalog.MetalogError as error:
            failure = error
        print(
            f"the append between healthy shards took {time.monotonic() - began:.2f} s: "
            f"{failure or 'acknowledged'}"
        )
        await asyncio.gather(*stuck, return_exceptions=True)
        return failure is not None

    sys.exit(asyncio.run(main()))
