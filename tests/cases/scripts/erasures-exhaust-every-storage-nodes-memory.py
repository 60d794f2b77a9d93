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
from kit.case import CONTROL, MIB, scratch, verdict
from kit.nodes import nodes_from_up
from metalog import Client

RECORD, RATE, LIMIT_MIB, SECONDS = 32 << 10, 3 * MIB, 1024, 20
c = nodes_from_up(scratch(), "--storage", 3, "--shards", 4, "--engines", 1)
log, writer = (Client([c.nodes["engine0"]["address"]], timeout=60) for _ in range(2))
sent = erased = 0
began = time.monotonic()


def write():
    global sent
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
verdict(
    right,
    f"after {seconds:.0f} s, {sent // MIB} MiB of appends and {erased} erasures, "
    f"the storage nodes take {resident} MiB",
)
