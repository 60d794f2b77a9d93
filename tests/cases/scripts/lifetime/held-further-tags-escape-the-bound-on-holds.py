"""Once held records take half of a storage loop's space, holding another tag fails with `disk_full`, and a
hold covers the records that have its tag as a further tag. Here eight held tags get 48 MiB in that way, on
loops of 64 MiB. A new hold must then be refused.
--control: the same tags get the same bytes as home tags.
"""

import time

from kit.case import CONTROL, MIB, given, verdict
from kit.core_log import attempt, cluster
from metalog import MetalogError

c, log = cluster("storage.capacity=64MiB", "storage.segment=2MiB", shards=64)
tags = [f"depot/{n}" for n in range(8)]
for tag in tags:
    log.append(tag, "", hold=True)
for n in range(192):
    if CONTROL:
        for tag in tags:
            log.append(tag, bytes(32 << 10))
    else:
        log.append(f"parcel/{n}", bytes(32 << 10), also=tags)
time.sleep(6)

held_mib = sum(held.bytes for held in log.held()) // MIB
given(held_mib >= 48, f"only {held_mib} MiB are held")
answer = attempt(lambda: log.append("one more", "", hold=True, timeout=3))
refused = isinstance(answer, MetalogError) and answer.code == "disk_full"
verdict(refused, f"with {held_mib} of 64 MiB held, a new hold gives {answer!r}")
