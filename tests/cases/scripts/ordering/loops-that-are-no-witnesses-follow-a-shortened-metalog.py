"""Every sequencer loses its newest entries. Three storage nodes have four loops each, of which one is a
witness. Right: no node halts and all records have their numbers, as also once the sequencers' newest folders
are back. It is a race, so this tries five times. --control: each node has one loop.
"""

import os
import shutil
import signal
import time

from kit.callers import send_all
from kit.case import CONTROL, given, option, scratch, until, verdict
from kit.core_log import client_of
from kit.nodes import Nodes, must
from metalog import request

TAGS = [f"order/{n}" for n in range(32)]
folder = scratch()
shape = "--storage-loops", option("--loops", 1 if CONTROL else 4), "--engines", 1, "--shards", 12
must("up", "--dir", folder, "--storage", 3, *shape, "--set=storage.segment=1MiB", "--set=sequencer.file=1MiB")
must("down", "--dir", folder)
c = Nodes(folder + "/cluster.toml")
c.start()
given(c.healthy(), "the cluster didn't start")
sequencers = c.named("sequencer")


def swap_folders(away, back):
    c.stop()
    for name in sequencers:
        os.rename(f"{c.dir}/{name}", f"{c.dir}/{name}.{away}")
        os.rename(f"{c.dir}/{name}.{back}", f"{c.dir}/{name}")
    c.start()


for round_number in range(1, 6):
    log = client_of(c, timeout=60)
    send_all(log, [request.append(tag, "first") for tag in TAGS])
    time.sleep(2.5)
    log.append("other", "")  # The anchors are saved now, and not again for a second.
    time.sleep(0.1)
    c.send(signal.SIGSTOP, *sequencers)
    for name in sequencers:
        shutil.rmtree(f"{c.dir}/{name}.old", ignore_errors=True)
        shutil.copytree(f"{c.dir}/{name}", f"{c.dir}/{name}.old")
    c.send(signal.SIGCONT, *sequencers)
    acked = [log.append(tag, "last").seq for tag in TAGS[:8]]
    for away, back in ("newest", "old"), ("old", "newest"):
        swap_folders(away, back)
        until(lambda: c.halted() or c.healthy(0), 30)
        pages = client_of(c, timeout=10).gather([request.read(tag) for tag in TAGS[:8]])
        numbers = [None if isinstance(page, Exception) else page.records[-1].seq for page in pages]
        if numbers != acked or c.halted():
            verdict(False, f"in round {round_number}, {list(c.halted())} halted, and {acked} are {numbers}")
verdict(True, "every node came back five times")
