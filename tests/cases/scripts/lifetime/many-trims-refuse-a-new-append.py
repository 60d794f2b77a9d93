"""A new call after an acknowledged trim is a new append. Here a fresh client begins one with a freed ID a
second after the trim. Its first request is held up while the log is trimmed 70 more times, with no record of
its tag. In the control it is trimmed 50 more times.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, client_of
from kit.proxies import Proxy

with Cluster(engines=1, set="retention.ids=0") as c, ThreadPoolExecutor(16) as pool:
    other = client_of(c)
    first = other.append("order", "first life", id="open").seq
    other.append_batch("other", [metalog.Entry(b"")] * 100)
    other.trim(first + 1, forget=True)
    time.sleep(1)
    way = Proxy(c.nodes("engine")[0]["address"], lambda message: True)
    client = metalog.Client(way.address, silence_limit=20, timeout=30)
    call = pool.submit(client.append, "order", "second life", id="open")
    given(way.holding.wait(5), "the call didn't begin")
    for n in range(50 if CONTROL else 70):
        trim = pool.submit(other.trim, first + 2 + n)
        time.sleep(0.04)
    trim.result()
    way.go.set()
    try:
        verdict(not call.result().duplicate, call.result())
    except metalog.MetalogError as error:
        verdict(False, f"{error!r}, with retry={error.retry}")
