"""One storage node's folder is left out of a restore, and its anchor has a flipped bit. With --unreadable
every read of the anchor fails instead. That node must halt, or else give only the restored history. The
control leaves the anchor sound.
"""

import sys
import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.disks import flip
from kit.nodes import failing_reads, must, nodes_from_up

root = scratch()
c = nodes_from_up(root + "/c", "--storage", 3, "--shards", 1, "--engines", 1)
c.put("other", "first", b"")
must("backup", root + "/backup", "--config", c.file)
for n in range(20):
    c.put("parcel", f"lost{n}", b"old history")
c.put("person", "erased", b"")
given(c.cli("erase", "person", "--wait")[0] == 0, "the erase failed")  # It ends with a checkpoint.
c.stop()
must(
    "restore",
    root + "/backup",
    "--config",
    c.file,
    "--name",
    ",".join([*c.named("sequencer"), "storage0", "storage2"]),
)
c.start(*(set(c.nodes) - {"storage1"}))
acked = [f"new{n}" for n in range(40)]
for request_id in acked:
    c.put("parcel", request_id, b"new history")

anchors, under = c.files("storage1", "anchor"), ()
if "--unreadable" in sys.argv:
    # A file that takes its place has a new block, so the fault ends with the old one.
    under = failing_reads(anchors, "1..41", root + "/trace")
elif not CONTROL:
    flip(anchors[0], 30)
c.start("storage1", under=under)
given(until(lambda: c.halted() or c.healthy(1), 40), "storage1 neither halted nor joined")
if c.halted():
    verdict(True, "the node that wasn't restored halted")
for _turn in range(8):
    if (primary := c.status()["shards"][0]["primary"]) == "storage1":
        break
    c.stop(primary)
    time.sleep(1)
    c.start(primary)
    c.healthy()
given(primary == "storage1", "storage1 never became the primary")
c.stop("storage0", "storage2")
read = c.ids("parcel")
given(read is not None, "the read failed")
verdict(read == acked, f"{len(set(acked) - set(read))} of {len(acked)} acknowledged records are gone")
