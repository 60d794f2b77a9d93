"""The only relay sends at 4 Mbit/s while a record of 1 MB is appended. With --read, the replicas do so while
it is read. That takes the link 2 s, and small appends must work again within 10 s. The control has no relay,
and the engine takes its place.
"""

import os
import sys
import time

from kit.case import CONTROL, given, sh, verdict
from kit.network import Net

with Net(routed=True, relays=0 if CONTROL else 1, shards=1, engines=1) as c:
    c.fill("engine0", 5, "small")
    engine, reading = c.http("engine0", 70), "--read" in sys.argv

    def append():
        return engine.append("large", "id", os.urandom(1_000_000), timeout=60)[0]

    given(not reading or append() == 201, "the large append failed")
    for name in c.of("storage") if reading else c.of("relay") or ["engine0"]:
        sh(
            f"nsenter -t {c.holders[name].pid} -n "
            "tc qdisc add dev eth0 root tbf rate 4mbit burst 64k latency 50ms"
        )
    began = time.monotonic()
    status = engine.get(tag="large", timeout=60)[0] if reading else append()
    took = time.monotonic() - began
    served = c.serves_within(["engine0"], 150)
    verdict(
        status in (200, 201) and served and served < 10,
        f"the large call got {status} after {took:.1f} s, and small appends worked {served} s later",
    )
