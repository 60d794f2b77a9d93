"""If every sequencer loses its newest entries, the storage nodes mend that or halt. Nothing answers
wrongly. Here there are three storage nodes. Right: `tail` fails, or covers every acknowledged record.
--control: there are nine storage nodes.
"""

import os
import shutil
import signal
import time

from kit.callers import send_all
from kit.case import CONTROL, given, until, verdict
from kit.core_log import attempt, client_of, cluster
from metalog import request

TAGS = [f"order/{n}" for n in range(32)]
c, log = cluster("storage.segment=1MiB", "sequencer.file=1MiB", storage=9 if CONTROL else 3, shards=3)
sequencers = c.named("sequencer")


def swap_folders(away, back):
    c.stop()
    for name in sequencers:
        os.rename(f"{c.dir}/{name}", f"{c.dir}/{name}.{away}")
        os.rename(f"{c.dir}/{name}.{back}", f"{c.dir}/{name}")
    c.start()


send_all(log, [request.append(tag, "first") for tag in TAGS])
time.sleep(2.5)
log.append("other", "")  # The anchors are saved now, and not again for a second.
time.sleep(0.1)
c.send(signal.SIGSTOP, *sequencers)
for name in sequencers:
    shutil.copytree(f"{c.dir}/{name}", f"{c.dir}/{name}.old")
c.send(signal.SIGCONT, *sequencers)
acked = [log.append(tag, "last").seq for tag in TAGS[:8]]
swap_folders("newest", "old")
given(until(lambda: len(c.halted()) >= 2 or c.healthy(0), 30), "the cluster neither halted nor went on")
time.sleep(2)
tail = attempt(client_of(c, timeout=3).tail)
verdict(isinstance(tail, Exception) or tail >= acked[-1], f"{acked[-1]} was acknowledged. The tail: {tail!r}")
