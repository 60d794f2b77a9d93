"""The log has been trimmed, and one shard is down. A client makes 100 appends of 64 KB a second, with
`if_last=0` on a taken tag of a healthy shard, and a further tag on the dead one. Beside them it makes small
appends whose tags are all on healthy shards. Right: those succeed, since "a shard that is down or flooded
holds up only its own requests" (docs/protocol/traffic.md).
--control: the large appends have no condition, so they really need the dead shard.
"""

import asyncio
import collections
import time

import metalog
from kit.case import CONTROL, given, until, verdict
from kit.lifetime import trim_all
from kit.local import Cluster
from metalog import request

TAGS = [f"t{number}" for number in range(100)]


def sort_tags():
    results = log.gather(request.append(tag, b"", timeout=2) for tag in TAGS)
    dead = [tag for tag, result in zip(TAGS, results, strict=True) if isinstance(result, Exception)]
    return 0 < len(dead) < 60 and (dead[0], [tag for tag in TAGS if tag not in dead])


async def load():
    client, large, small = metalog.AsyncClient(at, timeout=5), [], []
    condition = None if CONTROL else 0
    for _ in range(400):
        for _ in range(2):
            large.append(
                asyncio.create_task(client.append(home, bytes(64000), also=[dead], if_last=condition))
            )
        small.append(asyncio.create_task(client.append(home, "small", also=healthy[:3])))
        await asyncio.sleep(0.02)
    await asyncio.gather(*large, *small, return_exceptions=True)
    return collections.Counter(
        str(call.exception().code) if call.exception() else "appended" for call in small
    )


settings = ["storage.segment=8MiB", "retention.ids=1s"]
with Cluster(engines=1, storage=9, shards=16, set=settings, **{"engine-loops": 1, "storage-loops": 1}) as c:
    at = c.nodes("engine")[0]["address"]
    log = metalog.Client(at)
    log.gather(request.append(tag, b"") for tag in TAGS)
    trim_all(log)
    log.gather(request.append(tag, b"") for tag in TAGS)
    time.sleep(15)
    status = c.status()
    replicas = status["shards"][0]["replicas"]
    c.kill(*[node for node in status["nodes"] if any(each.startswith(node["name"]) for each in replicas)])
    time.sleep(3)
    given(found := until(sort_tags), "no dead and healthy tags")
    dead, (home, *healthy) = found
    answers = asyncio.run(load())
verdict(answers["appended"] >= 396, f"400 appends to healthy shards got {dict(answers)}")
