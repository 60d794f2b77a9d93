"""Each storage node has an ext4 file system of its own, and another program's small files take its last
inodes. Appends then fail with `disk_full`, which says to trim. Right: after a trim of nearly all the log,
appends resume. `--control` takes the last bytes instead.
"""

import contextlib
import itertools
import os
from pathlib import Path

from kit.case import CONTROL, given, run, scratch, sh, until, verdict
from kit.nodes import nodes_from_up

flags = ("--shards", 1, "--engines", 1, "--set", "storage.segment=4MiB")
c = nodes_from_up(scratch() + "/c", *flags, start=False)
stores = c.named("storage")
folders = [f"{c.dir}/{name}" for name in stores]
for folder in folders:
    sh(f"mv {folder} {folder}.old && mkdir {folder} && truncate -s 200M {folder}.img")
    sh(f"mkfs.ext4 -q -N 400 {folder}.img && mount -o loop {folder}.img {folder}")
    sh(f"cp -a {folder}.old/. {folder}")
c.start()
given(c.healthy(), "the cluster didn't start")

engine = c.engine()
for n in range(800):
    last = c.put(f"old/{n % 16}", f"i{n}", os.urandom(64 << 10), engine)


def append():
    return engine.append("new", os.urandom(8).hex(), bytes(900_000), timeout=2)


def is_full():
    for folder in folders:
        if CONTROL:
            run("sh", "-c", f"cat /dev/zero >> {folder}/other")
            continue
        with contextlib.suppress(OSError):
            for n in itertools.count():
                Path(f"{folder}/other-{n}").touch()
    return append()[0] == 507


given(until(is_full, 30), "the disks didn't fill")
given(c.cli("trim", "--before", last)[0] == 0, "the trim was refused")
resumed = until(lambda: append()[0] in (200, 201), 40, 0.5)
print(c.log(stores[0])[-400:], run("df", *folders)[1], sep="\n")
verdict(resumed, f"after the trim an append gives {append()}")
