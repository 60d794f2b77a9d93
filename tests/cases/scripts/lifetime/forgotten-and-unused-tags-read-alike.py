"""One tag loses a record to a trim, and another is never used. Both are read over HTTP from a position before
that record. Until the forgetting, only the first read fails. Afterwards nothing tells the tags apart, so both
must fail, and name one position from which reading goes on. The control trims without forgetting.
"""

from kit.case import CONTROL, verdict
from kit.local import Cluster, Engine, client_of

with Cluster(shards=1, engines=1, set="retention.ids=200ms") as c, client_of(c) as log:
    first, tail = (log.append("used", b"").seq for _ in range(2))

    def refusals(after):
        return [
            Engine(c.urls()[0]).get(tag=tag, after=after, **snapshot)[1].get("trimmed_before")
            for tag in ("used", "unused")
            for snapshot in ({}, {"upto": tail})
        ]

    point = tail + 1
    log.trim(point)
    before = refusals(first)
    log.trim(point, forget=not CONTROL, wait=True)
    seen = [before, refusals(first), refusals(tail), refusals(0)]
    exact = [point, point, None, None]
    verdict(seen == [exact, exact if CONTROL else [point] * 4, [None] * 4, [None] * 4], str(seen))
