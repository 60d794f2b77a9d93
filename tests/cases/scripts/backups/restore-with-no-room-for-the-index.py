"""A backup with many tags is restored onto a disk that has room for its log, but not for its index. Either
`restore` refuses, or the cluster starts and can be read. The control has a larger disk.
"""

import os
import shutil

from kit.case import CONTROL, given, later, must_run, run, scratch, verdict
from kit.hosts import Local
from kit.local import Engine

root = scratch()
shape = [
    "--sequencers",
    1,
    "--storage",
    1,
    "--engines",
    1,
    "--set",
    "storage.segment=2MiB",
    "--set",
    "storage.index_postings=20000",
]
c = Local(root + "/c", "--shards", 1, *shape)
engine = Engine(c.url(), timeout=20)
for i in range(RECORDS := 6000):
    status, reply = engine.append(f"{i:x}.0", f"r{i}", b"", also=[f"{i:x}.{k}" for k in range(1, 32)])
    given(status == 201, f"append: {status} {reply}")
c.must("backup", root + "/backup")
c.must("down")
disk = root + "/disk"
os.mkdir(disk)
must_run("mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk)
later(lambda: run("umount", "-l", disk))
new = Local(disk + "/c", start=False)
for mib in [400] if CONTROL else range(8, 400, 2):  # The smallest disk that `restore` accepts.
    shutil.rmtree(new.dir, ignore_errors=True)
    must_run("mount", "-o", f"remount,size={mib}m", disk)
    status, out = new.run("restore", root + "/backup", *shape)
    if status == 0:
        break
given(status == 0, out)
status, out = new.run("up", "--timeout", 20)
read = Engine(new.url(), timeout=12).get(tag=f"{RECORDS - 1:x}.0")
print(out, new.log("storage0")[-600:], sep="\n")
verdict(
    read[0] == 200 and len(read[1]["records"]) == 1,
    f"restore accepted a disk of {mib} MiB; up exited with {status}, and a read gave {str(read)[:200]}",
)
