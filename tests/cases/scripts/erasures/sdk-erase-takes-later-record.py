"""An erase's first request is delayed on its way. Right: a record that is appended after the call began keeps
its data. --control: there is no delay. --safe: the caller passes the tail at which it decided, as `upto`.
"""

import metalog
from kit.callers import Background
from kit.case import CONTROL, SAFE, given, verdict
from kit.local import client_of, configured_engine, small_cluster
from kit.proxies import Proxy

with small_cluster(engines=1) as c:
    client = client_of(c)
    old = client.append("person/7", "old address").seq
    proxy = Proxy(configured_engine(c), lambda _: not CONTROL)
    upto = client.tail() if SAFE else None
    eraser = Background(lambda: metalog.Client(proxy.address).erase("person/7", upto=upto))
    if CONTROL:
        eraser.result()
    else:
        given(proxy.holding.wait(30), "nothing was sent")
    later = client.append("person/7", "new address").seq
    proxy.go.set()
    eraser.result()
    given(not client.by_seq(old).data, "the old address wasn't erased")
    data = client.by_seq(later).data
    verdict(data == b"new address", f"the later record has {data}")
