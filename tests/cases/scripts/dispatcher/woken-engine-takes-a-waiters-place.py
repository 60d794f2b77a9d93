"""Three callers wait for a lock. The first one's engine is paused, so its client goes on waiting through
another. Then that engine wakes. Right: its old attempt does no harm, and the waiters get the lock in order.
--control: the engine stays paused.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import CONTROL, given, until, verdict
from kit.local import Engine, small_cluster

with small_cluster() as c, ThreadPoolExecutor(3) as pool:
    first, second = c.nodes("engine")
    order = []

    def lock_through(*engines):
        return metalog.Lock(metalog.Client([it["address"] for it in engines]), "locks/press", lease=60)

    def work(name, lock):
        with lock:
            order.append(name)

    def await_waiters(count):
        def inspect():
            return Engine(second["http"]).get("/v1/locks", name="locks/press")[1]["waiting"] == count

        given(until(inspect), f"there aren't {count} waiters")

    with lock_through(second):
        for count, engines in enumerate([(first, second), (second,), (second,)], 1):
            pool.submit(work, count, lock_through(*engines))
            await_waiters(count)
        c.pause(first)
        time.sleep(4)
        if not CONTROL:
            c.resume()
        time.sleep(7)
        await_waiters(3)
    given(until(lambda: len(order) == 3, 90), f"only {order} got the lock")
    verdict(order == [1, 2, 3], f"the waiters got the lock in the order {order}")
