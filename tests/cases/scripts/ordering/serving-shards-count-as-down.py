"""The engines are cut off from two storage nodes of three. The third becomes every shard's primary, and all
appends and reads work. Right: `status` doesn't say that the shards take no appends, and retention.age goes
on. The control cuts them off from one.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.network import Net

with Net(routed=True, settings='[retention]\nage = "5s"') as c:
    c.fill("engine0", 20)
    c.cut(c.of("engine"), c.of("storage")[: 1 if CONTROL else 2])
    time.sleep(12)
    given(c.serves_within(["engine0"], 20), "it doesn't serve")
    first = c.fill("engine0", 1)
    for _ in range(15):
        c.fill("engine0", 20)
        given(c.http("engine1").get(tag=f"t/{c.appended}")[0] == 200, "a read failed")
        time.sleep(1)
    # While the only primary stalls, `status` rightly says that the shards don't serve.
    status = until(lambda: (seen := c.status())["serving"] and seen) or c.status()
    verdict(
        status["serving"] and status["trimmed_before"] > first,
        f"300 appends in 15 s all worked, from {first} on; trimmed_before is {status['trimmed_before']}, "
        f"and status says: {status['problems'][0]}",
    )
