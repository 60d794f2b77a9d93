"""docs/errors.md: a client leaves an engine that is cut off. Clients know two engines, and the first loses
its links to the storage nodes. For 45 s, one client takes and releases a lock that nobody else wants, and
another iterates over a queue that always has jobs. Right: like an append, no such call is held up for long.
5 s are allowed, which is five times the silence limit.
--control: the same calls, but with no `wait`.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import CONTROL, finish
from kit.network import Net

WAIT = 0 if CONTROL else 30  # As in `for job in queue`.


def times_of(call):
    times, end = [], time.monotonic() + 45
    while (began := time.monotonic()) < end:
        call()
        times.append(time.monotonic() - began)
        time.sleep(0.2)
    return times


with Net(engines=2, shards=4, routed=True) as net, ThreadPoolExecutor() as pool:
    writer, locker, consumer = (net.client("engine0", "engine1") for _ in range(3))
    lock, queue = metalog.Lock(locker, "press"), metalog.Queue(consumer, "labels")
    for n in range(250):
        queue.put(n)
    calls = {
        "appends": lambda: writer.append("news", "x"),
        "a free lock": lambda: lock.release(lock.acquire(wait=WAIT)),
        "a full queue": lambda: queue.take(wait=WAIT)[0].ack(),
    }
    for call in calls.values():
        call()
    net.cut(["engine0"], net.of("storage"))
    seen = dict(zip(calls, pool.map(times_of, calls.values()), strict=True))
finish(
    [
        (who, max(times) < 5, f"{len(times)} calls, the slow ones {[round(t) for t in times if t > 0.8]} s")
        for who, times in seen.items()
    ]
)
