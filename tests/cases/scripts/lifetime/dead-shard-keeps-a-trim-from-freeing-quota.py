"""One of two shards has all its replicas down. A tenant's large record, on the other shard, is trimmed.
Right: it leaves the quota within seconds. --control: both shards are up.
"""

import json
import time

from kit.case import CONTROL, MIB, given, until, verdict
from kit.secured import SecuredCluster, refused

with SecuredCluster(storage=6, shards=2) as c:
    c.cli("quota", "set", "a", "--stored", "2MiB", "--prefix", "a/", *c.target())
    root, client = c.client(), c.client(c.token("--append", "a/", "--tenant", "a"))

    def counted():
        return c.engine.http(c.root).call("GET", "/v1/quotas")[1]["quotas"][0]["usage"]["stored_bytes"]

    time.sleep(1)
    replicas = json.loads(c.cli("status", "--json", *c.target()))["shards"][0]["replicas"]
    for node in c.storage:
        if node.name in replicas and not CONTROL:
            node.stop()
    tags = [f"a/{number}" for number in range(6)]
    alive = [tag for tag in tags if not refused(lambda tag=tag: root.append(tag, b"", timeout=2))]
    given(alive and (CONTROL or alive != tags), f"these tags take appends: {alive}")
    client.append(alive[0], b"x" * MIB)
    given(until(lambda: counted() >= MIB), "the record wasn't counted")
    time.sleep(1)
    root.trim(root.append(alive[0], b"").seq + 1)
    verdict(until(lambda: counted() < MIB / 2, 10), f"after the trim, {counted()} bytes are counted")
