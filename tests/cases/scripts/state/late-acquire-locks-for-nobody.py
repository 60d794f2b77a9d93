"""An attempt of `acquire` is held up on its way, so its client gets the lock through another engine, does its
work and releases it. Then the first attempt arrives. Right: it does no harm, and the next caller gets the
free lock, without waiting for a lease of an hour. --control: the attempt never arrives.
"""

import metalog
from kit.case import CONTROL, verdict
from kit.local import small_cluster
from kit.proxies import SlowWay

with small_cluster() as c:
    first, second = (it["address"] for it in c.nodes("engine"))
    way = SlowWay(first)
    lock = metalog.Lock(metalog.Client([way.address, second]), "locks/press", lease=3600)
    lock.release(lock.acquire())
    way.hold()
    lock.release(lock.acquire())
    if not CONTROL:
        way.deliver()
    fence = metalog.Lock(metalog.Client([second]), "locks/press").acquire(wait=20)
    verdict(fence is not None, f"in 20 s, the next caller got the fence {fence}")
