"""A storage loop's memory is bounded by its settings: `storage.recent` is the "memory for the newest part of
the log", and all its caches together have 512 MiB by default. Here a cluster with the default settings
takes 3 MiB of appends a second, and two tags are erased a second. No node may pass 1 GiB. The case stops
there, since the nodes would go on to about 10 GiB each.
--control: nothing is erased.
"""

import re
import time
from pathlib import Path

from kit.callers import Background
from kit.case import CONTROL, MIB, in_time, verdict
from kit.core_log import client_of, cluster

RECORD, RATE, LIMIT_MIB, SECONDS = 32 << 10, 3 * MIB, 1024, 40
c, log = cluster(shards=4)
sent = erased = 0
began = time.monotonic()


def write():
    global sent
    writer = client_of(c)
    while True:
        writer.append(f"parcel/{sent}", bytes(RECORD))
        sent += RECORD
        time.sleep(max(0, began + sent / RATE - time.monotonic()))


def resident_mib():
    texts = [Path(f"/proc/{c.processes[name].pid}/status").read_text() for name in c.named("storage")]
    return [int(re.search(r"VmRSS:\s+(\d+)", text)[1]) >> 10 for text in texts]


Background(write)
while time.monotonic() < began + SECONDS and max(resident_mib()) <= LIMIT_MIB:
    log.append(f"person/{erased}", "an address")
    if not CONTROL:
        log.erase(f"person/{erased}")
        erased += 1
    time.sleep(0.5)

seconds, resident = time.monotonic() - began, resident_mib()
right = max(resident) <= LIMIT_MIB
in_time(not right or sent > 0.8 * RATE * seconds, "the appends were too slow")
verdict(
    right,
    f"after {seconds:.0f} s, {sent // MIB} MiB of appends and {erased} erasures, "
    f"the storage nodes take {resident} MiB",
)
