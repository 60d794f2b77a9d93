"""A new cluster's storage nodes keep their folders on ext3, which has direct I/O but no `fallocate`, like
ext4 without extents. Right: it takes an append, as 0.5.0 does, or its nodes refuse to start and say why.
`--control` uses ext4 with extents.
"""

import shutil

from kit.case import CONTROL, needs, scratch, sh, until, verdict
from kit.nodes import nodes_from_up

needs(shutil.which("mkfs.ext4"), "mkfs.ext4")
c = nodes_from_up(
    scratch() + "/c", "--shards", 1, "--engines", 1, "--set", "storage.segment=4MiB", start=False
)
for name in c.nodes:
    shutil.rmtree(f"{c.dir}/{name}", ignore_errors=True)
features = "" if CONTROL else "-O ^extent,^64bit"
for name in c.named("storage"):
    folder = f"{c.dir}/{name}"
    sh(f"mkdir {folder} && truncate -s 200M {folder}.img && mkfs.ext4 -q -b 4096 {features} {folder}.img")
    sh(f"mount -o loop {folder}.img {folder} && rmdir {folder}/lost+found")
c.start()
took = until(lambda: c.engine().append("t", "first", b"x", timeout=2)[0] in (200, 201), 20)
refused = all(c.processes[name].poll() == 1 for name in c.named("storage"))
said = [line for line in c.log("storage0").splitlines() if "witness" in line][:1]
verdict(
    took or refused,
    f"an append {'is acknowledged' if took else 'still fails after 20 s'}. storage0 logs {said}",
)
