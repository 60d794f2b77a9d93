"""Copies of all nodes' folders are put back while a lock's holder is frozen. Right: the next holder's fence
is higher than that one's, so the resource refuses the old holder. --control: the cluster is only restarted.
"""

import shutil

import metalog
from kit.case import CONTROL, must_run, scratch, verdict
from kit.local import client_of, small_cluster

with small_cluster() as c:
    c.run("down")
    must_run("cp", "-a", "--sparse=always", c.dir, copy := scratch() + "/copy")
    c.run("up")
    lock = metalog.Lock(client_of(c), "locks/press", lease=2)
    for _ in range(20):
        lock.release(lock.acquire())
    frozen = lock.acquire()
    c.run("down")
    if not CONTROL:
        shutil.rmtree(c.dir)
        shutil.move(copy, c.dir)
    c.run("up")
    fence = metalog.Lock(client_of(c), "locks/press").acquire(wait=60)
    verdict(fence > frozen, f"the frozen holder has the fence {frozen}, and the next one {fence}")
