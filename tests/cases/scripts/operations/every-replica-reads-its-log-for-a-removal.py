"""Three storage nodes have a log of some hundred MB, and no load. Three more join, and take half of the
shards.

Before a replica is removed, one that stays reads its copy back, and that is meant to be the newcomer alone.
Right: the old nodes' job threads read less than their logs' size meanwhile. The control starts the new nodes
but doesn't add them, and waits for 10 s.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.small_drill import Hosts

OLD = [f"storage{n}" for n in range(3)]


def total(metric):
    seen = len(c.samples)
    until(lambda: len(c.samples) > seen + 1)
    return sum(c.samples[-1][f"{name}.{metric}"] for name in OLD)


c = Hosts(6, {"retention.age": "1h", "storage.scrub_per_second": 0})
c.bench("one", 0, "--rate", 30_000, "--seconds", 20, "--record-bytes", 700, keep=3600)
c.finish()
time.sleep(3)
stored, before = total("log_stored_bytes"), total("job_read_bytes_total")
c.start(range(3, 6))
began = time.time()
if CONTROL:
    time.sleep(10)
else:
    status, said = c.member("add", range(3, 6), timeout=80)
    given(status == 0, said[-300:])
seconds = time.time() - began
read = total("job_read_bytes_total") - before
verdict(
    read < stored,
    f"in {seconds:.0f} s the old nodes read {read / 1e6:.0f} MB back, and had {stored / 1e6:.0f} MB",
)
