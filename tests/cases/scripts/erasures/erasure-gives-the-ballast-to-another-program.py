"""Another program fills the storage nodes' disks, and goes on trying to write. A tag is erased meanwhile. The
operator then stops that program, and trims half of the log. docs/monitoring.md: a trim "works even if another
program has taken the disk's last bytes". Right: appends work again. --control: nothing is erased.
"""

import os
import shutil
import threading
import time

from kit.case import CONTROL, given, sh, until, verdict
from kit.disks import Disks
from metalog import Client, request

DISK_MIB, LOG_MIB = 400, 240
stopped = threading.Event()


def fill(name):
    with open(f"{c.dir}/{name}.disk/other", "wb", buffering=0) as file:
        while not stopped.is_set():
            try:
                file.write(bytes(1 << 16))
            except OSError:
                time.sleep(0.02)


def free():
    return [shutil.disk_usage(f"{c.dir}/{name}").free for name in c.stores]


def ballasts():
    return [sum(map(os.path.getsize, c.files(name, "ballast"))) >> 20 for name in c.stores]


def appends():
    return not isinstance(log.gather([request.append("later", "x", timeout=2)])[0], Exception)


with Disks(shards=4) as c:
    c.run("down")
    for name in c.stores:
        folder = f"{c.dir}/{name}"
        sh(f"mkdir {folder}.disk && mount -t tmpfs -o size={DISK_MIB}m none {folder}.disk")
        sh(f"mv {folder} {folder}.disk/data && mkdir {folder} && mount --bind {folder}.disk/data {folder}")
    c.run("up")
    c.settle()
    log, data = Client(c.known["engine0"]["address"], timeout=30), os.urandom(32 << 10)
    log.append("user/7", "secret")
    for n in range(LOG_MIB):
        log.gather(request.append(f"t{n}/{i}", data) for i in range(32))
    time.sleep(2)
    before, half = ballasts(), log.tail() // 2

    others = [threading.Thread(target=fill, args=(name,), daemon=True) for name in c.stores]
    for other in others:
        other.start()
    given(until(lambda: not any(free()), 60), "the disks didn't fill")
    if not CONTROL:
        c.run("erase", "user/7")
    time.sleep(6)
    stopped.set()
    for other in others:
        other.join()

    after = ballasts()
    c.run("trim", "--before", half)
    works = until(appends, 60, 1)
    verdict(works, f"appends work: {works}. Free: {free()}. The ballasts had {before} MiB, and then {after}")
