"""A shard that is down holds up only its own tags. A cluster was once restored from a backup. Later its
engine restarts, and one of the two shards has all replicas frozen. That is done for each shard in turn.
Right: each time, some of 30 locks can be acquired. --control: the cluster was restarted, and not restored.
"""

from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.backups import back_up, restore
from kit.case import CONTROL, given, verdict
from kit.local import client_of, small_cluster

LOCKS = 30


def is_acquired(lock):
    try:
        return lock.acquire(wait=0, timeout=8) is not None
    except metalog.MetalogError:
        return False


with small_cluster(engines=1, storage=6, shards=2, **{"storage-loops": 1}) as c:
    client_of(c).append("a", "b")
    if CONTROL:
        c.run("down")
        c.run("up")
    else:
        restore(c, back_up(c))
    given(is_acquired(metalog.Lock(client_of(c), "first")), "no lock at all")
    counts = []
    for shard in range(2):
        c.kill(*c.nodes("engine"))
        c.run("up")
        client = client_of(c)
        replicas = c.status()["shards"][shard]["replicas"]
        c.pause(*(node for node in c.nodes() if node["name"] in replicas))
        locks = [metalog.Lock(client, f"locks/{shard}/{n}") for n in range(LOCKS)]
        with ThreadPoolExecutor(LOCKS) as pool:
            counts.append(sum(pool.map(is_acquired, locks)))
        c.resume()
    given(max(counts) < LOCKS, "no shard was down")
    verdict(all(counts), f"with each shard down in turn, {counts} of {LOCKS} locks were acquired")
