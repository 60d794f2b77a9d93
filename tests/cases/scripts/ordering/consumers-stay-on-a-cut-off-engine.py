"""A client with two engines follows a tag, iterates over a queue, and waits for a lock. Its first is cut
off from the cluster. Through the other, a record and a job are added, and the lock is released.
Right: a client leaves a cut-off engine (docs/errors.md), so all three are served within a few seconds. As in
follower-stays-on-cut-off-engine, 10 s are allowed.
--control: the engine is killed instead.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import CONTROL, finish
from kit.network import Net

with Net(engines=2, shards=4, routed=True) as net, ThreadPoolExecutor() as pool:
    client, other = net.client("engine0", "engine1"), net.client("engine1")
    holder = metalog.Lock(other, "press", lease=60)
    fence = holder.acquire()
    waits = {
        "the follower": lambda: next(client.follow("news")),
        "the consumer": lambda: next(iter(metalog.Queue(client, "labels"))),
        "the lock's waiter": metalog.Lock(client, "press").acquire,
    }
    ends = {who: pool.submit(lambda wait: wait() and time.monotonic(), wait) for who, wait in waits.items()}
    time.sleep(1)
    if CONTROL:
        net.stop("engine0")
    else:
        net.cut(["engine0"], [name for name in net.names if name != "engine0"])
    holder.release(fence)
    metalog.Queue(other, "labels").put(1)
    other.append("news", b"")
    began = time.monotonic()
    seconds = {who: end.result() - began for who, end in ends.items()}
    finish([(who, it < 10, f"served after {it:.1f} s") for who, it in seconds.items()])
