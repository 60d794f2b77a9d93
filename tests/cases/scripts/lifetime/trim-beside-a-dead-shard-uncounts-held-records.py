"""docs/quotas.md: "While a shard is down, its held records count as they did before that." A tenant fills its
quota with a held tag, that tag's shard goes down, and the log is trimmed. Right: those bytes still count.
--control: the trim comes before the shard goes down.
"""

import json
import time

from kit.case import CONTROL, MIB, given, until, verdict
from kit.secured import SecuredCluster, refused

with SecuredCluster(storage=6, shards=2) as c:
    c.cli("quota", "set", "a", "--stored", "4MiB", "--prefix", "a/", *c.target())
    root, client = c.client(), c.client(c.token("--append", "a/", "--tenant", "a"))
    replicas = json.loads(c.cli("status", "--json", *c.target()))["shards"][0]["replicas"]
    nodes, tags = [it for it in c.storage if it.name in replicas], [f"a/{number}" for number in range(6)]

    def counted():
        return c.engine.http(c.root).call("GET", "/v1/quotas")[1]["quotas"][0]["usage"]["stored_bytes"] / MIB

    def fill(tag):
        stored = 0
        while not refused(lambda: client.append(tag, b"x" * (MIB // 4), hold=True, timeout=3)):
            stored += 0.25
        return stored

    def trim():
        root.trim(root.append(alive[0], b"").seq + 1)
        time.sleep(8)

    for node in nodes:
        node.stop()
    alive = [tag for tag in tags if not refused(lambda tag=tag: root.append(tag, b"", timeout=2))]
    given(alive and alive != tags, f"these tags take appends: {alive}")
    for node in nodes:
        node.start()
    root.append(doomed := min(set(tags) - set(alive)), b"", timeout=60)
    first = fill(doomed)
    given(until(lambda: counted() >= first > 3), "the records weren't counted")
    if CONTROL:
        trim()
    for node in nodes:
        node.stop()
    trim()
    left, second = counted(), fill(alive[0])
    verdict(left >= first, f"{left:.1f} of {first} held MiB count, and {second} MiB more went into 4 MiB")
