"""One of a shard's three replicas is full, and the log is quiet. One more failure would stop its appends, so
`status` must call it under-replicated. In the control that replica has room.
"""

import signal

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Hosts, append

c = Hosts(
    scratch() + "/c", [f"127.0.0.{i}" for i in (1, 2, 3)], "--shards", 1, "--set", "storage.segment=2MiB"
)
c.start()
given(c.healthy() and len(append(c.url(), "r", 300, size=100_000, seconds=40)) == 300, "appends failed")
c.stop("storage0", number=signal.SIGTERM)
c.start("storage0", flags=[] if CONTROL else ["--set", "storage.capacity=20MiB"])


def settled_shard():
    status = c.status()
    node, shard = next(n for n in status["nodes"] if n["name"] == "storage0"), status["shards"][0]
    return node["disk_full"] != CONTROL and all(r["healthy"] for r in shard["replica_status"]) and shard


shard = until(settled_shard, 20)
given(shard, "storage0 isn't as wanted")
verdict(shard["under_replicated"] != CONTROL, f"under_replicated is {shard['under_replicated']}")
