"""A writer repeats: one transaction sets the keys `a` and `b` to the round's number, and then `b` is erased.
So at every moment, `b` is either equal to `a` or erased, and it is erased only if `a` is even, since only
even rounds erase it. Readers use an engine that stalls now and then. Right: each `get_many` gives one such
moment.
--control: nothing is erased.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import CONTROL, verdict
from kit.local import small_cluster

with small_cluster() as c, ThreadPoolExecutor(5) as pool:
    first, second = c.nodes("engine")
    ended, mixed, reads = threading.Event(), [], []

    def keys_at(engine):
        return metalog.State(metalog.Client([engine["address"]], timeout=60), "keys/", initial="erased")

    def write():
        keys, number = keys_at(second), 1
        while not ended.is_set():
            number += 1
            keys.transact(["a", "b"], lambda _, number=number: ([number, number], None))
            if number % 2 == 0 and not CONTROL:
                keys.erase("b")

    def read():
        keys = keys_at(first)
        while not ended.is_set():
            a, b = keys.get_many(["a", "b"])
            reads.append(None)
            if b != a and (b != "erased" or a % 2):
                mixed.append([a, b])

    keys_at(second).transact(["a", "b"], lambda _: ([1, 1], None))
    callers = [pool.submit(write), *(pool.submit(read) for _ in range(4))]
    for _ in range(400):
        time.sleep(0.05)
        c.pause(first)
        time.sleep(0.15)
        c.resume()
        if mixed:
            break
    ended.set()
    for caller in callers:
        caller.result()
    verdict(not mixed, f"of {len(reads)} reads, these gave states that never were together: {mixed[:5]}")
