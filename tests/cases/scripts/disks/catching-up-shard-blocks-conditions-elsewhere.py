"""Shard 0 is down: one follower is dead, and the other is back after an absence and still copying. One append
to it, with a further tag on shard 1, times out. All of shard 1's nodes are sound. Right: that further tag
takes a conditional append within 25 s. In the control both followers stay dead.
"""

import os

from kit.case import CONTROL, given, sh, until, verdict
from kit.network import Net

with Net(routed=True, storage=6, shards=2, engines=1, settings='[sequencer]\nrebuild_after = "1h"') as c:
    (home, *_), (further, *_) = c.tags_by_shard("engine0")
    last = c.fill("engine0", 1, further)

    def followers():
        shard = c.status()["shards"][0]
        return [name for name in shard["replicas"] if name != shard["primary"] and name not in c.ended()]

    absent = followers()[0]
    c.stop(absent)
    for _ in range(100):
        given(c.append("engine0", home, os.urandom(1 << 20), timeout=20)[0] == 201, "an append failed")
    c.stop(followers()[0])
    if not CONTROL:
        # A slow link stands in for a long absence.
        sh(f"tc qdisc add dev v{c.number[absent]} root tbf rate 16mbit burst 64k latency 10ms")
        c.start(absent)
        given(until(lambda: c.metric(absent, "storage_pulled_bytes_total"), 20), "it doesn't copy")
    given(c.append("engine0", home, also=further)[0] == 503, "shard 0 isn't down")
    right = until(lambda: c.append("engine0", further, if_last=last)[0] in (200, 201, 409), 25)
    print(c.cli("status").stdout.split("\n")[0])
    given(c.append("engine0", home)[0] == 503, "shard 0 is back too soon")
    verdict(
        right,
        f"a condition gets {c.append('engine0', further, if_last=last)}, and none "
        f"{c.append('engine0', further)}",
    )
