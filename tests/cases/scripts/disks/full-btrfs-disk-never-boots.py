"""Each storage node has a file system of its own, and another program takes the last bytes of each. The nodes
are then restarted. Right: reads still work, and after a trim of nearly all the log, appends resume.
`--control` uses ext4, `--fs` any other, and `--running` leaves the restart out.
"""

import os
import shutil
import signal
import sys
import time

from kit.case import CONTROL, finish, given, needs, option, run, scratch, sh, until
from kit.nodes import nodes_from_up

kind = "ext4" if CONTROL else option("--fs", "btrfs")
needs(shutil.which(f"mkfs.{kind}"), f"mkfs.{kind}")
c = nodes_from_up(
    scratch() + "/c", "--shards", 1, "--engines", 1, "--set", "storage.segment=4MiB", start=False
)
stores = c.named("storage")
folders = [f"{c.dir}/{name}" for name in stores]
for folder in folders:
    sh(
        f"mv {folder} {folder}.old && mkdir {folder} && truncate -s "
        f"{300 if kind == 'xfs' else 200}M {folder}.img"
    )
    sh(f"mkfs.{kind} -q {folder}.img && mount -o loop {folder}.img {folder} && cp -a {folder}.old/. {folder}")
c.start()
given(c.healthy(), "the cluster didn't start")

engine = c.engine()
for n in range(800):
    c.put(f"old/{n % 16}", f"i{n}", os.urandom(64 << 10), engine)
kept = c.put("kept", "last", b"x", engine)
time.sleep(2)


def take_last_bytes(folder):
    with open(folder + "/other-program", "ab", buffering=0) as file:
        for size in (1 << 20, 4096):
            try:
                while file.write(bytes(size)):
                    pass
            except OSError:
                run("sync", "-f", folder)


def is_full():
    for folder in folders:
        take_last_bytes(folder)
    answer = engine.append("probe", os.urandom(8).hex(), b"x", timeout=2)
    print("an append gives", answer)
    return answer[0] not in (200, 201)


given(until(is_full, 30, 0.5), "the disks didn't fill")
if "--running" not in sys.argv:
    c.stop(*stores, how=signal.SIGTERM)
    for folder in 2 * folders:
        take_last_bytes(folder)
    c.start(*stores)

found = until(lambda: c.ids("kept"), 15)
given(c.cli("trim", "--before", kept)[0] == 0, "the trim was refused")
resumed = until(lambda: engine.append("new", "first", b"x", timeout=2)[0] in (200, 201), 30, 0.5)
for name in stores:
    print(name, c.engine(name).get("/healthz"), c.log(name)[-400:], sep="\n")
print(run("df", *folders)[1])
finish(
    [
        ("the read", found == ["last"], f"on {kind}, the tag reads as {found}"),
        ("the trim", resumed, f"30 s later an append gives {engine.append('new', 'first', b'x', timeout=2)}"),
    ]
)
