"""One of three storage nodes has a disk of 48 MiB, which fills while the others go on. Some tags are held. A
trim then leaves 25 MiB of the log, but doesn't reach that node's last record. Right: it frees what is
trimmed, and catches up. The control holds no tag. With --all, every disk is that small. With --held 5
--kept 330, some shards have no hold and 31 MiB are left.
"""

import os
import sys

import metalog
from kit.case import CONTROL, given, later, must_run, option, run, scratch, verdict
from kit.hosts import Hosts

RECORD_BYTES, RECORDS, KEPT = 100_000, 550, option("--kept", 250)
c = Hosts(scratch() + "/c", [f"127.0.0.{i}" for i in (1, 2, 3)], "--shards", 6)
disks = [n["dir"] for n in c.nodes.values() if n["role"] == "storage"]
for disk in disks if "--all" in sys.argv else disks[:1]:
    os.makedirs(disk)
    must_run("mount", "-t", "tmpfs", "-o", "size=48m", "none", disk)
    later(lambda disk=disk: run("umount", "-l", disk))
c.start()
given(c.healthy(), "the cluster doesn't serve")
with metalog.Client(c.nodes["engine0"]["address"], timeout=3) as client:
    for i in range(option("--held", 30)):
        client.append(f"held/{i}", "x", hold=not CONTROL)
    for step in range(RECORDS // 50):
        client.gather([metalog.request.append(f"{step}/{i}", bytes(RECORD_BYTES)) for i in range(50)])
    given(any(n.get("disk_full") for n in c.status()["nodes"]), "no disk is full")
    client.trim(client.tail() - KEPT)
is_whole = c.healthy(45)
verdict(is_whole, "it has caught up" if is_whole else c.cli("status", "--check")[1].split("\n")[-1])
