"""After another tag was forgotten, a tag that was never used is read over HTTP from an earlier position.
The cluster can't tell it from the forgotten one. Right: it gets `trimmed`, and a read from 0 goes on.
--control: the log is trimmed without forgetting, and the page is empty.
"""

from kit.case import CONTROL, verdict
from kit.local import Cluster, Engine, client_of

with Cluster(shards=1, engines=1, set="retention.ids=200ms") as c, client_of(c) as log:
    first, tail = (log.append("other", b"").seq for _ in range(2))
    log.trim(tail + 1, forget=not CONTROL, wait=True)
    status, page = Engine(c.urls()[0]).get(tag="unused", after=first)
    answer = page["records"] if status == 200 else page["error"]
    anew = log.read("unused").records
    verdict(answer == ([] if CONTROL else "trimmed") and not anew, f"{status} {page}, and from 0 {anew}")
