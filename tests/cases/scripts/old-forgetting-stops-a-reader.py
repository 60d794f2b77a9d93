"""A tag that lost nothing reads as usual. Long after other tags were forgotten, a tag that was never used is
read over HTTP from a position below that. Right: an empty page. The control trims without forgetting.
"""

import time

from kit.case import CONTROL, verdict
from kit.local import Cluster, Engine, client_of

with Cluster(shards=1, engines=1, set="retention.ids=0") as c, client_of(c) as log:
    first, tail = (log.append("other", b"").seq for _ in range(2))
    log.trim(tail + 1, forget=not CONTROL)
    time.sleep(32)
    status, page = Engine(c.urls()[0]).get(tag="unused", after=first, upto=tail)
    verdict(status == 200 and not page["records"], f"{status} {page}")
