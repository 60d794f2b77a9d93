"""The first attempt of an HTTP append without `since` is held up on its way. Its retry is acknowledged, the
tag is forgotten, and `retention.ids` passes. Then the first attempt arrives. Right: it makes no second
record. --control: both attempts have `since`.
"""

import time

from kit.case import CONTROL, given, verdict
from kit.local import Cluster, Engine, client_of, since_of
from kit.proxies import SlowWay

with Cluster(shards=1, engines=1, set="retention.ids=1s") as c, client_of(c) as log:
    url = c.urls()[0]
    log.append("other", b"")
    way, since = SlowWay(url), since_of(url) if CONTROL else None
    way.hold()
    status, _ = Engine(way.url, timeout=0.3).append("invoice/9", "charge", b"12.50", since=since)
    given(status == 0, "the attempt wasn't held up")
    status, first = Engine(url).append("invoice/9", "charge", b"12.50", since=since)
    given(status == 201, f"the retry: {status} {first}")
    log.trim(first["seq"] + 1, forget=True, wait=True)
    time.sleep(2)
    way.deliver()
    again = [record.seq for record in log.records("invoice/9", after=first["seq"])]
    verdict(not again, f"the call made record {first['seq']}, and its late attempt made {again or 'nothing'}")
