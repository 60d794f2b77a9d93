"""A tenant's appends time out, because each has a further tag on a shard that is down. None is stored.
The home shard takes other appends meanwhile.

Right: once that shard is back, the tenant can append.
With --control the large appends have their home on that shard, and no further tag.
"""

import json
import time

from kit.case import CONTROL, given, verdict
from kit.secured import SecuredCluster, refused

with SecuredCluster(storage=6, shards=2) as c:
    c.cli("quota", "set", "acme", "--stored", "1MiB", "--prefix", "acme/", *c.target())
    acme = c.client(c.token("--tenant", "acme", "--read", "acme/", "--append", "acme/"))
    root = c.client()
    groups = [it["replicas"] for it in json.loads(c.cli("status", "--json", *c.target()))["shards"]]
    given(not set(groups[0]) & set(groups[1]), f"the shards share nodes: {groups}")
    for number in range(30):
        acme.append(f"acme/{number}", "")
    working, down = (
        next(it.tag for it in root.records(share=(shard, 2)) if it.tag.startswith("acme/"))
        for shard in (0, 1)
    )
    stopped = [it for it in c.storage if it.name in groups[1]]
    for node in stopped:
        node.stop()
    time.sleep(4)
    tag, also = (down, []) if CONTROL else (working, [down])
    for _ in range(8):
        refused(lambda: acme.append(tag, bytes(100_000), also=also, timeout=1))
        root.append(working, "")
    time.sleep(7)
    for node in stopped:
        node.start()
    c.await_health()
    time.sleep(7)
    stored = sum(len(it.data) for it in acme.records(tag))
    error = refused(lambda: acme.append(working, "x", timeout=5))
    listed = c.cli("quota", "list", *c.target())
    verdict(not error, f"with {stored} bytes stored, an append gives {error or 'a number'}: {listed}")
