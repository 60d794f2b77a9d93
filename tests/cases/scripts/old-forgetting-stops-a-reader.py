"""After another tag was forgotten, a tag that was never used is read over HTTP from an earlier position.
Right: an empty page, since the reader has missed nothing. --control: the log is trimmed without forgetting.
"""

from kit.case import CONTROL, verdict
from kit.local import Cluster, Engine, client_of

with Cluster(shards=1, engines=1, set="retention.ids=200ms") as c, client_of(c) as log:
    first, tail = (log.append("other", b"").seq for _ in range(2))
    log.trim(tail + 1, forget=not CONTROL, wait=True)
    status, page = Engine(c.urls()[0]).get(tag="unused", after=first)
    verdict(status == 200 and not page["records"], f"{status} {page}")
