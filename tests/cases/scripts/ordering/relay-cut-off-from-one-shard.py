"""The only relay loses its links to the replicas of one shard of three. The engines reach every node. Right:
that shard takes appends and reads, and the relay fails its health check. --two cuts off both of two relays.
The control cuts nothing.
"""

import sys

from kit.case import CONTROL, finish, until
from kit.network import Net

with Net(routed=True, relays=2 if "--two" in sys.argv else 1, storage=9, shards=3, engines=1) as c:
    tag = c.tags_by_shard("engine0")[0][0]
    if not CONTROL:
        c.cut(c.of("relay"), c.status()["shards"][0]["replicas"])
    appended = until(lambda: c.append("engine0", tag, timeout=5)[0] in (200, 201), 20)
    read = c.http("engine0").get(tag=tag, timeout=10)[0]
    noticed = CONTROL or until(lambda: not all(map(c.healthy, c.of("relay"))), 30)
    finish(
        [
            ("appends", appended, "one was acknowledged" if appended else "none for 20 s"),
            ("reads", read == 200, read),
            ("health", noticed, c.http("relay0").get("/healthz")),
        ]
    )
