"""A host is left out of a restore. Its sequencer has been down since before the backup, so it joins, and
its storage node halts. The operator restores that node alone, with --name and --join. Right:
the cluster is healthy, also after a restart of all nodes. The control moves the node's folder aside instead.
With --whole-host, the sequencer is restored too.
"""

import sys
import time
from pathlib import Path

from kit.case import BIN, CONTROL, given, must_run, scratch, until, verdict
from kit.hosts import Hosts, append, ids

root = scratch()
backup = root + "/backup"
A, B, C = (f"127.0.0.{i}" for i in (1, 2, 3))
c = Hosts(root + "/c", [A, B, C], "--shards", 4)
c.start()
given(c.healthy(), "the cluster doesn't serve")
c.stop("sequencer2")
given(len(acked := append(c.url(), "saved", 50)) == 50, "appends failed")
must_run(BIN, "backup", backup, "--config", c.file, "--insecure")
anchor, saves = Path(c.dir, "data/storage2/loop-0/anchor"), set()
for i in range(600):  # The node halts only if its anchor is past the backup.
    given(append(c.url(), f"lost{i}-", 1), "an append failed")
    saves.add(anchor.read_bytes())
    if len(saves) == 3:
        break
    time.sleep(0.1)
c.stop()
c.restore(backup, *c.on(A, B, data=True))
c.start()
given(len(acked := acked + append(c.url(), "later", 5)) == 55, "appends failed")
given(until(lambda: "storage2" in c.halted(), 30), "the storage node didn't halt")

c.stop(*c.on(C))
if CONTROL:
    Path(c.dir, "data/storage2").rename(root + "/aside")
else:
    c.restore(backup, *(c.on(C, data=True) if "--whole-host" in sys.argv else ["storage2"]), join=True)
c.start(*c.on(C))
until(lambda: c.halted() or c.healthy(0), 25)
halted = c.halted()
c.stop()
c.start()
verdict(
    c.healthy() and ids(c.url()) == acked and not halted,
    f"these halted: {halted}, and after a restart status says: {c.cli('status', '--timeout', 2)[1][:300]}",
)
