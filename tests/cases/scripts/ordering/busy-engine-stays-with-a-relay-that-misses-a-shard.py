"""The only relay loses its links to the replicas of one shard of two. Every other link works, so the engine
can still reach those replicas itself. Right: the shard goes on taking 50 appends and 50 reads a second. With
--two a second relay is sound and idle, and the load is four times that. The control cuts the relay off from
both shards.
"""

import sys
import time

from kit.case import CONTROL, finish, given, until
from kit.domains import few_failed, steady_calls
from kit.network import Net

relays, rate = (2, 400) if "--two" in sys.argv else (1, 100)

with Net(routed=True, relays=relays, storage=6, shards=2, engines=1) as c:
    tag = c.tags_by_shard("engine0")[0][0]
    time.sleep(3)  # The engine settles on the relay that it prefers.
    used = [relay for relay in c.of("relay") if c.metric(relay, "relay_engines")]
    given(len(used) == 1, f"the engine uses {used}")
    c.cut(used, c.of("storage") if CONTROL else c.status()["shards"][0]["replicas"])
    given(until(lambda: c.append("engine0", tag, timeout=5)[0] in (200, 201), 20), "no single append works")
    time.sleep(10)
    errors = steady_calls(
        c.address("engine0"),
        lambda client, i: client.latest(tag) if i % 2 else client.append(tag, "x"),
        rate,
        20,
    )
    print({name: c.http(name).get("/healthz")[0] for name in [*c.of("relay"), "engine0"]})
    finish([few_failed("appends", errors[::2]), few_failed("reads", errors[1::2])])
