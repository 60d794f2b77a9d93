"""A client leaves a cut-off engine after about its `silence_limit` of 1 s, so 6 s are allowed. Here its first
engine is cut off just before it takes a job that is there, or a lock that is free, with `wait`.
--control: the same calls have no `wait`.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import CONTROL, finish
from kit.network import Net

WAIT = 0 if CONTROL else 30
with Net(engines=2, shards=4, routed=True) as net, ThreadPoolExecutor() as pool:
    consumer, locker = net.client("engine0", "engine1"), net.client("engine0", "engine1")
    metalog.Queue(net.client("engine1"), "labels").put(1)
    calls = {
        "the take": lambda: metalog.Queue(consumer, "labels").take(wait=WAIT),
        "the acquire": lambda: metalog.Lock(locker, "press").acquire(wait=WAIT),
    }
    consumer.tail()
    locker.tail()
    net.cut(["engine0"], [name for name in net.names if name != "engine0"])
    began = time.monotonic()
    ends = {who: pool.submit(lambda call: (call(), time.monotonic()), call) for who, call in calls.items()}
    seconds = {who: end.result()[1] - began for who, end in ends.items()}
    finish([(who, it < 6, f"served after {it:.1f} s") for who, it in seconds.items()])
