"""docs/state.md: each holder's fence "is higher than all before it", so that a resource can refuse a frozen
holder. A backup is restored while one is frozen. Right: the next holder's fence is higher than that one's, so
the resource serves the new holder and refuses the old. --control: the cluster is only restarted.
"""

import metalog
from kit.backups import back_up, restore
from kit.case import CONTROL, verdict
from kit.local import client_of, small_cluster

with small_cluster() as c:
    lock = metalog.Lock(client_of(c), "locks/press", lease=2)
    lock.release(lock.acquire())
    backup = back_up(c)
    for _ in range(20):
        lock.release(lock.acquire())
    frozen = lock.acquire()
    if CONTROL:
        c.run("down")
        c.run("up")
    else:
        restore(c, backup)
    fence = metalog.Lock(client_of(c), "locks/press").acquire(wait=60)
    verdict(fence > frozen, f"the frozen holder has the fence {frozen}, and the next one {fence}")
