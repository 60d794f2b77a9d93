"""A job erases five tags a second, whose records are all new. Meanwhile a fourth storage node is added, and a
quarter of the shards leave each of the others. Right: "a node gives back the room of shards that have moved
away" (CHANGELOG.md). --control: the job only appends.
"""

import itertools
import os
import threading
import time

from kit.callers import send_all
from kit.case import CONTROL, MIB, option, until, verdict
from kit.disks import Disks
from metalog import Client, request

GAP_S = option("--gap", 0.2)
done = threading.Event()


def erase_steadily():
    for n in itertools.count():
        if done.wait(GAP_S):
            return
        log.append(f"user/{n}", "an address")
        if not CONTROL:
            log.erase(f"user/{n}")


def stored_mib():
    return [round(c.metric(it, "log_stored_bytes") / MIB) for it in c.stores]


with Disks("storage.capacity=1GiB", shards=12) as c:
    log = Client(c.known["engine0"]["address"], timeout=60)
    data = os.urandom(64 << 10)
    for first in range(0, 5120, 64):
        send_all(log, [request.append(f"t{first + i}", data) for i in range(64)])
    before = stored_mib()
    (job := threading.Thread(target=erase_steadily, daemon=True)).start()
    c.run("member", "add", "storage3", "--role", "storage")

    def is_packed():
        return sum(stored_mib()) < 0.8 * sum(before)

    began = time.monotonic()
    packed = until(is_packed, 150, 0.5)
    seen = f"the old nodes had {before} MiB, and {time.monotonic() - began:.0f} s later {stored_mib()}"
    done.set()
    job.join()
    began = time.monotonic()
    until(is_packed, 60, 0.5)
    verdict(packed, f"{seen}. {time.monotonic() - began:.0f} s after the job they have {stored_mib()}")
