"""A storage node is down while a record is appended, backed up and erased. It catches up while it can't save
its anchor, and is then left out of a restore of that backup. It must halt, or else give the record. In the
control it can save its anchor.
"""

import os
import shutil
import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.nodes import must, nodes_from_up

root = scratch()
c = nodes_from_up(root + "/c", "--storage", 3, "--shards", 1, "--engines", 1)
c.put("other", "first", b"")
time.sleep(1.5)
c.stop("storage1")
c.put("person", "address", b"an address")
for n in range(5):
    c.put("other", f"later{n}", b"")
must("backup", root + "/backup", "--config", c.file)
given(c.cli("erase", "person")[0] == 0, "the erase failed")
obstacle = c.files("storage1", "anchor")[0] + ".new"
if not CONTROL:
    os.remove(obstacle)
    os.mkdir(obstacle)
c.start("storage1")
time.sleep(3)
c.stop()
if not CONTROL:
    os.rmdir(obstacle)

# The others' disks are lost, or the restore would repeat the erasure.
for name in (*c.named("sequencer"), "storage0", "storage2"):
    shutil.rmtree(f"{c.dir}/{name}")
must(
    "restore",
    root + "/backup",
    "--config",
    c.file,
    "--name",
    ",".join([*c.named("sequencer"), "storage0", "storage2"]),
)
c.start()
given(until(lambda: c.halted() or c.healthy(1), 30), "storage1 neither halted nor joined")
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
status, page = c.engine().get(tag="person")
given(status in (200, 410), f"the read failed: {status} {page}")
verdict(status == 200 and len(page["records"]) == 1, f"the restored record reads as {status} {page}")
