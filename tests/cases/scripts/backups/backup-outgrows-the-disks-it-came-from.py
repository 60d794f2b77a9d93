"""A healthy cluster is trimmed and backed up into one folder, again and again. Its disks are two thirds
full, and never over four fifths. It is then lost, and restored onto empty disks of the same size. The
restore must succeed, and the cluster must serve the kept records and take appends. The control takes the
last backup into a new folder. --retention lets retention.size trim, and --capacity uses storage.capacity
for tmpfs.
"""

import os
import re
import sys

from kit.case import BIN, CONTROL, given, later, must_run, run, scratch, until, verdict
from kit.hosts import Hosts, append
from kit.local import Engine

root = scratch()
DISK, KEPT, STEP, SIZE = 132, 80, 16, 64 << 10  # MiB, but for the size of a record.
RETENTION, CAPACITY = "--retention" in sys.argv, "--capacity" in sys.argv
c = Hosts(
    root + "/c",
    [f"127.0.0.{i}" for i in (1, 2, 3)],
    "--shards",
    4,
    "--set",
    "storage.segment=2MiB",
    *(["--set", f"retention.size={KEPT}MiB"] if RETENTION else []),
    *(["--set", "storage.capacity=120MiB"] if CAPACITY else []),
)
disks = [n["dir"] for n in c.nodes.values() if n["role"] == "storage"]
for disk in disks:
    os.makedirs(disk)
    if not CAPACITY:
        must_run("mount", "-t", "tmpfs", "-o", f"size={DISK}m", "none", disk)
        later(lambda disk=disk: run("umount", "-l", disk))
c.start()
given(c.healthy(), "the cluster doesn't serve")


def stored():
    return (
        max(
            float(
                re.search(rb"(?m)^metalog_log_stored_bytes\S* (\S+)", Engine(c.url(n)).get("/metrics")[1])[1]
            )
            for n in c.nodes
            if "storage" in n
        )
        / 2**20
    )


def count(mib):
    return (mib << 20) // SIZE


tail = most = 0
for step, mib in enumerate([KEPT] + [STEP] * 4):
    given(len(append(c.url(), f"s{step}-", count(mib), SIZE)) == count(mib), "appends failed")
    tail, most = tail + count(mib), max(most, stored())
    if step and not RETENTION:
        given(c.cli("trim", "--before", tail - count(KEPT) + 1)[0] == 0, "the trim failed")
    given(until(lambda: stored() < KEPT + 10, 30), f"the trim freed nothing: {stored()} MiB")
    folder = root + ("/new" if CONTROL and step == 4 else "/backup")
    said = must_run(BIN, "backup", folder, "--insecure", "--config", c.file).split("\n")[-1]
given(c.healthy(), "the cluster isn't healthy")
print(
    f"a replica has {stored():.0f} MiB, and never had more than {most:.0f}.",
    said,
    must_run(BIN, "restore", folder, "--check").split("\n")[-1],
)
c.stop()
must_run("sh", "-c", f"rm -rf {c.dir}/data/*/loop-*")
status, out = run(BIN, "restore", folder, "--config", c.file)
if status != 0:
    verdict(False, "the restore onto the same disks, emptied, failed: " + out.split("\n")[-1])
c.start()
well = c.healthy()
last = Engine(c.url()).get(after=tail - 1)[1]
verdict(
    well and len(last["records"]) == 1 and len(append(c.url(), "after", 20)) == 20,
    f"restored; status --check {'passes' if well else 'fails'}",
)
