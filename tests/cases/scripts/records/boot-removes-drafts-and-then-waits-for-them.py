"""The storage nodes restart just as their disks begin to refuse even overwrites with ENOSPC, as copy-on-write
file systems do. The operator stops the nodes, makes room, and starts them. Nobody touches a node's file.
Right: the cluster serves, with every record.

So that any machine hits the moment, the errors are injected, and the control injects EIO instead. With
--btrfs another program really fills the disks while the nodes wait for the sequencers. Its control uses ext4.
"""

import os
import shutil
import signal
import sys
import time

from kit.case import CONTROL, given, needs, run, scratch, sh, spawn, until, verdict
from kit.nodes import nodes_from_up
from kit.strace import tampering

KEEP_WRITING = """
import os, sys
file = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
while True:
    try:
        os.write(file, bytes(4096))
    except OSError:
        pass
"""
REAL = "--btrfs" in sys.argv

c = nodes_from_up(
    scratch() + "/c", "--shards", 1, "--engines", 1, "--set", "storage.segment=4MiB", start=False
)
stores = c.named("storage")
disks = [f"{c.dir}/{name}" for name in stores if REAL]
for disk in disks:
    mkfs = "mkfs.ext4" if CONTROL else "mkfs.btrfs"
    needs(shutil.which(mkfs), mkfs)
    sh(f"mv {disk} {disk}.old && mkdir {disk} && truncate -s 200M {disk}.img")
    sh(f"{mkfs} -q {disk}.img && mount -o loop {disk}.img {disk} && cp -a {disk}.old/. {disk}")
c.start()
given(c.healthy(), "the cluster didn't start")
# After large records a log pads its last block, and so has no draft.
acked = [f"r{i}" for i in range(5)]
for name in acked:
    c.put("t", name, os.urandom(100_000))
time.sleep(2)
c.stop()


def take_last_bytes(disk):
    with open(disk + "/other-program", "ab", buffering=0) as file:
        for size in (1 << 20, 4096):
            try:
                while file.write(bytes(size)):
                    pass
            except OSError:
                run("sync", "-f", disk)


for name in stores:
    paths = [f"{c.dir}/{name}/loop-0/{file}" for file in ("drafts", "anchor.new")]
    c.start(
        name, under=() if REAL else tampering("fdatasync", f"error={'EIO' if CONTROL else 'ENOSPC'}", *paths)
    )
given(until(lambda: all("sequencer" in str(c.engine(name).get("/healthz")) for name in stores)), "no boot")
for disk in 3 * disks:
    take_last_bytes(disk)
programs = [spawn(sys.executable, "-c", KEEP_WRITING, disk + "/other-program") for disk in disks]
time.sleep(1)
c.start(*c.named("sequencer"), "engine0")
until(lambda: not any(c.files(name, "drafts") for name in stores), 10)
if not REAL and c.engine().append("t", "later", b"x", timeout=5)[0] in (200, 201):
    acked.append("later")
c.stop(*stores, how=signal.SIGINT)
print("these still have their drafts:", [name for name in stores if c.files(name, "drafts")])

for program, disk in zip(programs, disks, strict=True):
    program.kill()
    program.wait()
    sh(f"rm {disk}/other-program && sync -f {disk}")
c.start(*stores)
serves = until(lambda: c.healthy(0) and (c.ids("t") or [])[: len(acked)] == acked, 40)
verdict(serves, f"with room again, the nodes say {[c.engine(name).get('/healthz')[1] for name in stores]}")
