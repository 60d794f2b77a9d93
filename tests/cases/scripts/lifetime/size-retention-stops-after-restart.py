"""Retention by size bounds a replica's log. With retention.size = 32MiB and room for 48 MiB
(docs/lifetime.md asks for a quarter more), 26 MiB are appended, the storage nodes are restarted one at a
time, and 40 MiB more are appended at 2 MiB a second. Right: every append succeeds, at the latest after 30 s
of retries. --control: no restart.
"""

import time

from kit.case import CONTROL, MIB, until, verdict
from kit.disks import Disks

with Disks("retention.size=32MiB", "storage.capacity=48MiB") as c:
    c.fill(26)
    if not CONTROL:
        c.restart(*c.stores)
    engine, last, stuck = c.engine(), [], False

    def append(i):
        last[:] = engine.append("more", f"m{i}", bytes(256 << 10))
        return last[0] in (200, 201)

    for i in range(160):
        if stuck := not until(lambda i=i: append(i), 30, 1):
            break
        time.sleep(0.125)
    sizes = [round(c.metric(name, "log_stored_bytes") / MIB) for name in c.stores]
    verdict(
        not stuck,
        f"with retention.size = 32 MiB the logs take {sizes} MiB, trimmed_before is "
        f"{c.status()['trimmed_before']}, and "
        + (
            f"appends have failed for 30 s with {last[1] and last[1]['error']}"
            if stuck
            else "all appends succeeded"
        ),
    )
