"""`retention.size` keeps the log at that size "counting one replica", and about two segments more, and a
shard takes appends while f+1 replicas have room. Here the retention is 64 MiB, and each loop has room for
88 MiB. Another program keeps the disk of one of three storage nodes full. The other two must stay near
64 MiB, and appends must go on.
--control: that node is killed instead.
"""

import os
import shutil
import time

from kit.case import CONTROL, MIB, given, scratch, sh, spawn, verdict
from kit.core_log import attempt, client_of, metric
from kit.nodes import nodes_from_up
from metalog import MetalogError

RECORD, RATE = 64 << 10, 8 * MIB
folder = scratch()
settings = ["retention.size=64MiB", "storage.capacity=88MiB", "storage.segment=2MiB"]
flags = [word for setting in settings for word in ("--set", setting)]
c = nodes_from_up(folder, "--storage", 3, "--shards", 2, "--engines", 1, *flags, start=False)
disk = f"{folder}/storage2"
os.rename(disk, disk + ".old")
sh(f"mkdir {disk} && mount -t tmpfs -o size=200m tmpfs {disk}")
shutil.copytree(disk + ".old", disk, dirs_exist_ok=True)
c.start()
given(c.healthy(), "the cluster didn't start")
log = client_of(c)


def write(mib):
    """The first error, if there is one."""
    began = time.monotonic()
    for n in range(mib * MIB // RECORD):
        answer = attempt(lambda n=n: log.append(f"parcel/{n}", bytes(RECORD)))
        if isinstance(answer, MetalogError):
            return answer
        time.sleep(max(0, began + n * RECORD / RATE - time.monotonic()))
    return None


def stored_mib():
    return [int(metric(c, name, "log_stored_bytes")) // MIB for name in ("storage0", "storage1")]


given(write(100) is None, "the retention doesn't keep up without any fault")
before = stored_mib()
if CONTROL:
    c.stop("storage2")
else:
    spawn("sh", "-c", f"while :; do cat /dev/zero >> {disk}/another-program 2>/dev/null; sleep 0.1; done")
error = write(160)
if error:
    time.sleep(20)
    error = write(1)
verdict(
    error is None,
    f"the sound nodes stored {before} MiB before the fault, and {stored_mib()} after it. "
    + (f"After a pause of 20 s, appends still fail: {error}" if error else "Appends work"),
)
