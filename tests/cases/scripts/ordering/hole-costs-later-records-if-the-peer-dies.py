"""One of two storage nodes loses an early segment together with its table's copy, and refills from the other.
That one loses its disk after it has given the missing part, but before the refill ends. Right: every record
can be read, since each had a sound copy all along. The control lets the refill end first.
"""

import os
import shutil

from kit.case import CONTROL, given, in_time, scratch, until, verdict
from kit.core_log import metric
from kit.nodes import nodes_from_up

RECORD_BYTES = 500_000
c = nodes_from_up(
    scratch() + "/c", "--engines", 1, "--shards", 1, "--storage", 2, "--set", "storage.segment=1MiB"
)
for i in range(400):
    c.put("filler", f"r{i}", bytes(RECORD_BYTES))
c.put("t", "last", b"x")
c.stop("storage0")
lost = sorted(c.files("storage0", "table-*"))[1]
for path in (lost, lost.replace("table-", "segment-")):
    os.remove(path)
c.start("storage0")


def pulled():
    is_up = c.engine("storage0").get("/metrics")[0] == 200
    return metric(c, "storage0", "storage_pulled_bytes_total") if is_up else 0


given(until(lambda: pulled() > 40 * RECORD_BYTES, 60, 0.005), "the refill didn't begin")
if CONTROL:
    given(c.healthy(60), "the refill didn't end")
c.stop("storage1")
in_time(CONTROL or pulled() < 350 * RECORD_BYTES, "the refill had ended")
shutil.rmtree(f"{c.dir}/storage1")
c.start("storage1")
verdict(until(lambda: c.ids("t") == ["last"], 40), f"the tag reads as {c.ids('t')}")
