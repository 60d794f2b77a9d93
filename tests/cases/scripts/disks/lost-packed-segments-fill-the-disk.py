"""Three storage nodes become six, so the first three pack their segments to half their size. The log then
grows until their disks are about three quarters full. One node loses its packed segments. Right: "a lost
segment is fetched from peers and repaired in place" (docs/protocol/shards.md), and what fitted before fits
again. --control: it loses all its other segments, which take as much room.
"""

import contextlib
import os
import shutil

from kit.callers import send_all
from kit.case import BIN, CONTROL, MIB, given, option, run, sh, until, verdict
from kit.disks import Disks
from metalog import Client, request

NODE = "storage0"


def mount(name):
    sh(f"mkdir {c.dir}/{name} && mount -t tmpfs -o size=128m none {c.dir}/{name}")


def append(mib):
    for first in range(0, mib * 32, 32):
        send_all(log, [request.append(f"t{first + i}", os.urandom(32 << 10)) for i in range(32)])


def sealed(packed):
    names = [it.replace("table-", "segment-") for it in c.files(NODE, "table-*")]
    return [it for it in names if (len(it.rsplit("-")[-1]) > 12) == packed]


def is_healthy():
    return run(BIN, "status", "--check", "--dir", c.dir)[0] == 0


def used_mib():
    return shutil.disk_usage(f"{c.dir}/{NODE}").used // MIB


with Disks("storage.segment=4MiB", shards=12) as c:
    c.run("down")
    sh(f"mv {c.dir}/{NODE} {c.dir}/old")
    mount(NODE)
    sh(f"cp -a {c.dir}/old/. {c.dir}/{NODE}")
    c.run("up")
    c.settle()
    log = Client(c.known["engine0"]["address"], timeout=60)
    append(92)
    for n in range(3, 6):
        c.run("member", "add", f"storage{n}", "--role", "storage")
    given(until(lambda: c.metric(NODE, "log_stored_bytes") < 52 * MIB, 60), "it didn't pack")
    append(84)
    given(until(is_healthy, 30), "the cluster isn't healthy")
    before, lost = used_mib(), sealed(packed=not CONTROL)
    for path in lost:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)
    given(until(lambda: "is missing" in c.log(NODE), 30), "the loss went unnoticed")
    mended = until(lambda: not c.metric(NODE, "log_bad_blocks") and is_healthy(), option("--wait", 60), 0.5)
    verdict(
        mended,
        f"it used {before} of 128 MiB and lost {len(lost)} files. Now it uses {used_mib()} MiB, counts "
        f"{c.metric(NODE, 'log_stored_bytes') // MIB:.0f}, and has {c.metric(NODE, 'log_bad_blocks'):.0f} "
        f"bad blocks. {run(BIN, 'status', '--dir', c.dir)[1].splitlines()[0]}",
    )
