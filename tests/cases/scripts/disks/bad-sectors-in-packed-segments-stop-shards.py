"""A fourth storage node is added, so the others pack their segments. Then two nodes each get one bad sector,
in different records: reading it fails with EIO until it is written again. Right: each "is mended from other
files or replicas" (docs/monitoring.md), and the cluster goes on serving. --control: the nodes have more
room, so they pack nothing. With `--nodes 1`, only one has a bad sector. `--no-spare` first removes the
fourth node again.
"""

import glob
import os
import shutil
import sys
from pathlib import Path

from kit.callers import send_all
from kit.case import CONTROL, given, must_run, needs, option, scratch, until, verdict
from kit.disks import read
from kit.hosts import Local
from metalog import Client, request

MARK = b"A BAD SECTOR"
DISK = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
ssize_t preadv(int fd, const struct iovec* to, int count, off_t at) {
  ssize_t got = syscall(SYS_preadv, fd, to, count, at, 0);
  if (got <= 0 || count != 1 || !memmem(to->iov_base, got, "A BAD SECTOR", 12)) return got;
  memset(to->iov_base, 0, got);
  errno = EIO;
  return -1;
}
"""

root = scratch()
Path(root, "disk.c").write_text(DISK)
must_run(needs(shutil.which("cc"), "cc"), "-shared", "-fPIC", "-o", root + "/disk.so", root + "/disk.c")
capacity = f"storage.capacity={1000 if CONTROL else 100}MiB"
settings = "storage.segment=1MiB", capacity, "storage.scrub_per_second=40MiB"
c = Local(root + "/c", start=False)
faulty = os.environ | {"LD_PRELOAD": root + "/disk.so"}
shape = "--storage", 3, "--storage-loops", 1, "--shards", 12, "--engines", 1
c.must("up", *shape, *(f"--set={it}" for it in settings), env=faulty)
log = Client(c.node("engine0")["address"], timeout=60)
for first in range(0, 39 * 64, 64):
    send_all(log, [request.append(f"t{first + i}", os.urandom(16000)) for i in range(64)])


def files(node):
    found = sorted(glob.glob(f"{c.dir}/{node}/loop-0/table-*"), key=lambda it: it[-8:])
    return [it.replace("table-", "segment-") for it in found if CONTROL or len(it.rsplit("-")[-1]) > 12]


c.must("member", "add", "storage3", "--role", "storage")
nodes = [f"storage{n}" for n in range(option("--nodes", 2))]
given(until(lambda: all(len(files(it)) > 30 for it in nodes), 60), "too few segments")
if "--no-spare" in sys.argv:
    c.must("member", "remove", "storage3")
until(lambda: False, 3)  # For the packing to end.
paths = [files(node)[5 + 10 * n] for n, node in enumerate(nodes)]
for path in paths:
    with open(path, "r+b") as file:
        file.seek(3 * 4096)
        file.write(MARK)
        file.flush()
        os.fsync(file.fileno())


def is_out(node):
    return "it keeps trying" in c.log(node)


is_met = until(lambda: all(is_out(n) or MARK not in read(p) for n, p in zip(nodes, paths, strict=True)), 60)
given(is_met, "the scrub didn't meet the sectors")
appended = log.gather([request.append(f"later{i}", b"", timeout=30) for i in range(100)])
failed = sum(isinstance(it, Exception) for it in appended)
status = c.run("status")[1].splitlines()[0]
is_healthy = until(lambda: c.run("status", "--check")[0] == 0, option("--wait", 15))
said = [line.replace(c.dir, "") for it in nodes for line in c.log(it).splitlines() if " info " not in line]
print(*said, sep="\n")
verdict(
    not failed and is_healthy and not any(map(is_out, nodes)),
    f"{failed} of 100 appends failed. {status} Healthy afterwards: {is_healthy}",
)
