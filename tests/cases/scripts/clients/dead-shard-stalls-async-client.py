"""One shard is down, and 5,000 tasks of an AsyncClient wait for it. The same client's append to a healthy
shard must not wait for them. The control has 500 such tasks.
"""

import asyncio
import time

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import Cluster
from metalog import request


async def measure(at, dead, healthy):
    client = metalog.AsyncClient(at)
    await client.append(healthy, b"x")
    tasks = [asyncio.create_task(client.latest(dead)) for _ in range(500 if CONTROL else 5000)]
    await asyncio.sleep(0.5)
    began = time.time()
    await asyncio.to_thread(metalog.Client(at).append, healthy, b"x")
    other, began = time.time() - began, time.time()
    try:
        said = await client.append(healthy, b"x", timeout=5)
    except metalog.MetalogError as error:
        said = error
    took = time.time() - began
    await client.close()
    await asyncio.gather(*tasks, return_exceptions=True)
    given(other < 1, f"another client's append took {other:.1f} s")
    return (
        took > 2,
        f"an append to a healthy shard took {took:.2f} s (another client's: {other:.2f} s) and gave: {said}",
    )


def main():
    with Cluster(engines=1, storage=6) as c:
        status = c.status()
        at = next(n["address"] for n in status["nodes"] if n["role"] == "engine")
        c.kill(
            *[
                n
                for n in status["nodes"]
                if any(
                    r.split("/")[0].split(".")[0].split(":")[0] == n["name"]
                    for r in status["shards"][0]["replicas"]
                )
            ]
        )
        time.sleep(3)
        tags = [f"t{n}" for n in range(100)]
        results = dict(
            zip(
                tags,
                metalog.Client(at).gather(request.append(tag, b"", timeout=2) for tag in tags),
                strict=False,
            )
        )
        reads = dict(
            zip(tags, metalog.Client(at).gather(request.latest(tag, timeout=2) for tag in tags), strict=False)
        )
        dead = [tag for tag in tags if isinstance(reads[tag], Exception)]
        healthy = [tag for tag in tags if not isinstance(results[tag], Exception)]
        given(dead and healthy, f"{len(dead)} dead and {len(healthy)} healthy tags; {status['shards'][0]}")
        return asyncio.run(measure(at, dead[0], healthy[0]))


wrong, saw = main()
verdict(not wrong, saw)
