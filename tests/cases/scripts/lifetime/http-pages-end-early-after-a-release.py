"""A paged read of a tag must give all of its snapshot, or fail with `trimmed`. Here the tag is held, the log
was trimmed with --forget before the read began, and the tag is released between two pages over HTTP. In
the control that trim doesn't forget.
"""

from kit.case import CONTROL, given, verdict
from kit.local import Cluster, Engine, client_of

COUNT = 10

with Cluster(engines=1, set="retention.ids=0") as c:
    client, http = client_of(c), Engine(c.urls()[0])
    for n in range(COUNT):
        last = client.append("history", f"step {n}", hold=True).seq
    client.trim(last + 1, forget=not CONTROL)
    client.append("other", "the log goes on")

    status, first = http.get(tag="history", limit=3)
    given(status == 200 and first["more"], f"the first page: {status} {first}")
    client.release("history")
    status, page = http.get(tag="history", after=first["next"], upto=first["upto"])
right = status == 410 or (status == 200 and len(page["records"]) == COUNT - 3)
verdict(right, f"after 3 of {COUNT} records, the next page is {status} {page}")
