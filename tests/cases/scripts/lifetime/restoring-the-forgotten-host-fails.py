"""One host of three is left out of a restore, and all are started. docs/backups.md: "nodes halt until all
agree: restore the rest". After that host is restored too, the cluster must serve the backup. The control
restores all three at once.
"""

import signal
import time

from kit.case import BIN, CONTROL, given, must_run, scratch, verdict
from kit.hosts import Hosts, append, ids

root = scratch()
A, B, C = (f"127.0.0.{i}" for i in (1, 2, 3))
c = Hosts(
    root + "/c", [A, B, C], "--shards", 2, "--set", "sequencer.snapshot_every=100"
)  # Stands in for 50,000 entries since the backup.
c.start()
given(c.healthy(), "the cluster doesn't serve")
before = append(c.url(), "before", 10)
must_run(BIN, "backup", root + "/backup", "--insecure", "--config", c.file)
leader = next(n["name"] for n in c.status()["nodes"] if n["leader"])
c.stop(leader, number=signal.SIGTERM)
c.start(leader)
given(c.healthy() and len(append(c.url(), "lost", 600, seconds=40)) == 600, "appends failed")
c.stop()
c.restore(root + "/backup", *c.on(A, B, data=True))
if not CONTROL:
    c.start()
    time.sleep(6)
    print("halted with one host left out:", c.halted())
    c.stop()
c.restore(root + "/backup", *c.on(C, data=True), join=True)
c.start()
well = c.healthy(20)
found = ids(c.url())
verdict(
    well and found == before,
    f"with all hosts restored, status --check {'passes' if well else 'fails'}, the log has "
    f"{found and len(found)} records "
    f"(the backup has {len(before)}), and these halted: {c.halted()}",
)
