"""An append with `if_last` waits for two stalled replicas while its tag is forgotten. Right: either it gets a
conflict, or it came first, and then the tag isn't new: a read from its start is `trimmed`.
--control: the append is sent after the forgetting.
"""

import time

from kit.callers import Background
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, Engine, client_of

with Cluster(shards=1, storage=3, engines=1, set="retention.ids=0") as c, client_of(c) as log:
    url = c.urls()[0]
    last = log.append("order/1", b"placed").seq
    primary = c.status()["shards"][0]["primary"]

    def pay():
        return Engine(url).append("order/1", "pay", b"paid", if_last=last)[0]

    c.pause(*(node for node in c.nodes("storage") if node["name"] != primary))
    early = None if CONTROL else Background(pay)
    time.sleep(0.05)
    log.trim(last + 1, forget=True)
    time.sleep(0.2)
    c.resume()
    status = early.result() if early else pay()
    given(status, "the append got no answer")
    read = Engine(url).get(tag="order/1")[0]
    verdict((status, read) != (201, 200), f"the append got {status}, and a read from the tag's start {read}")
