"""Each storage node has an XFS file system of its own, and another program takes the last bytes of each. The
sequencers have room. Then all nodes restart. docs/monitoring.md: with full disks "reads and trims still
work", "even if another program has taken the disk's last bytes". Right: a read works, a trim is accepted, and
then appends resume, as in 0.5.0. `--control` uses ext4, and `--fs` any other.
"""

import os
import shutil
import signal

from kit.case import CONTROL, finish, given, needs, option, run, scratch, sh, until
from kit.nodes import nodes_from_up

kind = "ext4" if CONTROL else option("--fs", "xfs")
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
    return engine.append("probe", os.urandom(8).hex(), b"x", timeout=2)[0] == 507


given(until(is_full, 30, 0.5), "the disks didn't fill")
given(c.ids("kept") == ["last"], "no read worked on full disks")
c.stop(how=signal.SIGKILL)
for folder in 2 * folders:
    take_last_bytes(folder)
c.start()

found = until(lambda: c.ids("kept"), 20)
trim = c.cli("trim", "--before", kept)
resumed = until(lambda: c.engine().append("new", "first", b"x", timeout=2)[0] in (200, 201), 20, 0.5)
for name in [*stores, *c.named("sequencer")]:
    print(
        name, c.engine(name).get("/healthz"), *[it for it in c.log(name).splitlines() if "witness" in it][:1]
    )
finish(
    [
        ("the read", found == ["last"], f"on {kind}, the tag reads as {found}"),
        ("the trim", trim[0] == 0, f"`metalog trim` gives {trim}"),
        ("the append", resumed, f"appends {'resume' if resumed else 'still fail'}"),
    ]
)
