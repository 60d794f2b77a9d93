"""If a record with an append's ID existed at any time during the call, the append makes no second record.
Here the call is one `gather` of a list that is longer than `max_pending`, and its last append is a repeat.
The way to the engine stalls for 0.5 s, and a trim takes the first record. In the control the list fits.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, client_of
from kit.proxies import Proxy
from metalog import request

with Cluster(engines=1) as c, ThreadPoolExecutor() as pool:
    other = client_of(c)
    first = other.append("invoice", "12.50", id="charge")
    way = Proxy(c.nodes("engine")[0]["address"], lambda message: b"filler" in message)
    client = metalog.Client(way.address, silence_limit=60, timeout=60, max_pending=1000 if CONTROL else 100)
    requests = [request.append(f"other/{n}", "filler") for n in range(300)]
    call = pool.submit(client.gather, [*requests, request.append("invoice", "12.50", id="charge")])
    given(way.holding.wait(5), "the call didn't begin")
    given(other.by_id("invoice", "charge").seq == first.seq, "the record is gone")
    other.trim(first.seq + 1)
    time.sleep(0.3)
    way.go.set()
    answer = call.result()[-1]
verdict(isinstance(answer, metalog.Trimmed), f"the first call got {first}, and its repeat {answer!r}")
