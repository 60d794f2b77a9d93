"""Appends fill the storage nodes' small disks, and go on trying. Nothing else writes there. Then tags are
erased, one after the other. Right: the nodes "purge it from their disks in the background, and `--wait`
returns when all of them have" (docs/lifetime.md). --control: the appends end when the disks are half full.
"""

import os
import shutil
import threading
import time

from kit.case import BIN, CONTROL, MIB, given, option, run, sh, until, verdict
from kit.disks import Disks, read
from metalog import Client, MetalogError, request

DISK_MIB, USERS = option("--disk", 48), 12
filled, done = threading.Event(), threading.Event()


def fill():
    data, count = os.urandom(32 << 10), 0
    while not done.is_set() and (not CONTROL or count * len(data) < DISK_MIB * MIB / 2):
        users = [request.append(f"user/{i}", f"<secret {i}>") for i in range(USERS * (not filled.is_set()))]
        made = log.gather(users + [request.append(f"t{i}", data) for i in range(32)])
        count += 32
        if any(isinstance(it, MetalogError) and it.code == "disk_full" for it in made):
            filled.set()
            time.sleep(0.01)
    filled.set()


def nodes_with(user):
    secret = f"<secret {user}>".encode()
    return [name for name in c.stores if any(secret in read(it) for it in c.files(name, "segment-*"))]


with Disks(shards=4) as c:
    c.run("down")
    for name in c.stores:
        folder = f"{c.dir}/{name}"
        sh(f"mv {folder} {folder}.old && mkdir {folder} && mount -t tmpfs -o size={DISK_MIB}m none {folder}")
        sh(f"cp -a {folder}.old/. {folder}")
    c.run("up")
    c.settle()
    log = Client(c.known["engine0"]["address"], timeout=5)
    threading.Thread(target=fill, daemon=True).start()
    given(filled.wait(60), "the disks didn't fill")
    for user in range(USERS):
        status, said = run(
            BIN, "erase", f"user/{user}", "--wait", "--dir", c.dir, timeout=option("--wait", 60)
        )
        if status != 0:
            break
    done.set()
    left = nodes_with(user)
    free = [shutil.disk_usage(f"{c.dir}/{name}").free // MIB for name in c.stores]
    seen = f"erasure {user} gave {status} {said[-50:]!r}. The data is on {left}. Free MiB: {free}"
    if left:
        log.trim(log.tail() // 4)
        seen += f". A trim ended it: {until(lambda: not nodes_with(user), 20, 1)}"
    verdict(status == 0 and not left, seen)
