"""Two of three storage nodes each get one bad sector, in different segments and a whole round of the scrub
apart: reading it fails with EIO until it is written again. Each is a segment's first, which has no record.
Then a tag is erased. Right: a file that is "damaged or unreadable ... is mended from other files or
replicas" (docs/monitoring.md), so the purge ends and the cluster goes on serving.
--control: each is the segment's second sector, which has records. With `--nodes 1`, only one has a bad
sector. With `--pack`, a storage node is added in place of the erasure.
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
settings = "storage.segment=1MiB", "storage.capacity=50MiB", "storage.scrub_per_second=40MiB"
c = Local(root + "/c", start=False)
faulty = os.environ | {"LD_PRELOAD": root + "/disk.so"}
shape = "--storage", 3, "--storage-loops", 1, "--shards", 12, "--engines", 1
c.must("up", *shape, *(f"--set={it}" for it in settings), env=faulty)
log = Client(c.node("engine0")["address"], timeout=60)
for first in range(0, 64 * 16, 16):
    send_all(log, [request.append(f"t{first + i}" if i else "user", os.urandom(16000)) for i in range(16)])


def sealed(node):
    return [it.replace("table-", "segment-") for it in sorted(glob.glob(f"{c.dir}/{node}/loop-0/table-*"))]


def spoil(path, sector):
    with open(path, "r+b") as file:
        file.seek(sector * 4096 + 2048)
        file.write(MARK)
        file.flush()
        os.fsync(file.fileno())


nodes = [f"storage{n}" for n in range(option("--nodes", 2))]
given(until(lambda: all(len(sealed(it)) > 12 for it in nodes), 30), "too few segments")
for n, node in enumerate(nodes):
    spoil(sealed(node)[3 + 5 * n], 1 if CONTROL else 0)
    # Once this later damage is mended twice, the scrub has passed the whole log.
    for _ in range(2):
        spoil(later := sealed(node)[11], 7)
        given(until(lambda path=later: MARK not in read(path), 60), "the scrub mended nothing")
given(until(lambda: c.run("status", "--check")[0] == 0, 30), "the cluster isn't healthy")

if "--pack" in sys.argv:
    ended = c.run("member", "add", "storage3", "--role", "storage", timeout=40)[0] == 0
else:
    ended = c.run("erase", "user", "--wait", timeout=option("--wait", 40))[0] == 0
appended = log.gather([request.append(f"later{i}", b"", timeout=15) for i in range(100)])
failed = sum(isinstance(it, Exception) for it in appended)
said = [line.replace(c.dir, "") for it in nodes for line in c.log(it).splitlines() if " info " not in line]
print(*said, sep="\n")
verdict(
    ended and not failed,
    f"The command ended: {ended}. {failed} of 100 appends failed. {c.run('status')[1].splitlines()[0]}",
)
