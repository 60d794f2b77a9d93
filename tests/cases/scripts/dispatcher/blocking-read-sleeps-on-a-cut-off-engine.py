"""A client with two engines waits for a tag's record. Its engine is cut off from the rest of the cluster,
and the record is appended through the other. Right: the read returns the record long before its wait of 20
s ends, or fails. --control leaves the network alone.
"""

import threading
import time

from kit.case import CONTROL, given, until, verdict
from kit.network import Net

with Net(routed=True) as c:
    c.fill("engine0", 1)
    client, result = c.client("engine0", "engine1"), []

    def read():
        try:
            result.append(len(client.read("awaited", wait=20).records))
        except Exception as error:
            result.append(error)

    reader = threading.Thread(target=read)
    reader.start()
    given(until(lambda: c.metric("engine0", "engine_reads_in_flight"), 3), "the read isn't at engine0")
    time.sleep(1)
    if not CONTROL:
        c.cut(["engine0"], [n for n in c.names if n != "engine0"])
    c.fill("engine1", 1, "awaited")
    began = time.monotonic()
    reader.join()
    took = time.monotonic() - began
    verdict(
        result != [0] and took < 12,
        f"the read ended {took:.1f} s after the record was acknowledged, with {result[0]!r} records",
    )
