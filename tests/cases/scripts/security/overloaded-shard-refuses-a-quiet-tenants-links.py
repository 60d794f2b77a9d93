"""One tenant floods a shard with large records. Another appends one small record at a time, with a further
tag on that shard, and doesn't retry. Right: none of its appends is refused in 10 s. --control: no flood.
"""

import sys
import time
from collections import Counter

from kit.case import CONTROL, in_time, spawn, until, verdict
from kit.secured import SecuredCluster, refused

FLOOD = """
import asyncio, contextlib, sys, metalog
async def main():
    client = metalog.AsyncClient([sys.argv[1]], token=sys.argv[2], timeout=30)
    async def flood():
        while True:
            with contextlib.suppress(metalog.MetalogError):
                await client.append("hot", bytes(1_000_000))
    await asyncio.gather(*(flood() for _ in range(50)))
asyncio.run(main())
"""
SETTINGS = {"retention.size": "512MiB", "storage.recent": "8MiB"}

with SecuredCluster(engines=3, engine_loops=4, settings=SETTINGS) as c:
    loud, quiet = (c.token("--all", "--tenant", name) for name in ("loud", "quiet"))
    client, seen = c.client(quiet, retry=False), Counter()
    if not CONTROL:
        for engine in c.engines * 2:
            spawn(sys.executable, "-c", FLOOD, engine.endpoint, loud)
        in_time(until(lambda: c.storage[0].metric("storage_refused_appends_total"), 30), "no overload")
    end = time.monotonic() + 10
    while time.monotonic() < end:
        seen[refused(lambda: client.append(f"quiet/{seen.total()}", b"x", also=["hot"])) or "appended"] += 1
    verdict(set(seen) == {"appended"}, dict(seen))
