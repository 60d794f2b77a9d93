"""A cluster is restored and takes appends. All nodes are killed, and one bit flips in the first write that
one sequencer of three made after the restore. Right: the cluster starts and has every record, since it
keeps working with flipped bits on a minority of the sequencers (docs/promises.md). The control has no
restore. With --alone, only that sequencer is killed, and it must catch up.
"""

import sys
from pathlib import Path

from kit.case import BIN, CONTROL, given, must_run, scratch, verdict
from kit.disks import flip
from kit.hosts import Hosts, append, ids

root = scratch()
c = Hosts(root + "/c", ["127.0.0.1", "127.0.0.2", "127.0.0.3"], "--shards", 4)
c.start()
given(c.healthy() and len(acked := append(c.url(), "saved", 50)) == 50, "appends failed")
must_run(BIN, "backup", root + "/backup", "--config", c.file, "--insecure")
c.stop()
if not CONTROL:
    c.restore(root + "/backup")
c.start()
given(c.healthy() and len(acked := acked + append(c.url(), "later", 50)) == 100, "appends failed")

victims = ["sequencer1"] if "--alone" in sys.argv else []
c.stop(*victims)
# Each start writes to the other of the two files.
flip(Path(c.dir, "data/sequencer1/loop-0/metalog-1"), 100)
c.start(*victims)
well = c.healthy()
verdict(
    well and ids(c.url()) == acked,
    f"status --check {'passes' if well else 'fails'}, these halted: {c.halted()}, and status says: "
    f"{c.cli('status', '--timeout', 2)[1][:300]}",
)
