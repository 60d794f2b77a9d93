"""A program pages through one snapshot with the SDK's `read`, passing `next` and `upto` on. It must get all
of the snapshot, or `trimmed`. Here `trim --forget` runs between two pages. The control trims without
--forget.
"""

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, client_of

with Cluster(engines=1, set="retention.ids=0") as c:
    client = client_of(c)
    for n in range(10):
        last = client.append("history", f"step {n}").seq
    first = client.read("history", limit=3)
    given(first.more, "there is only one page")
    client.trim(last + 1, forget=not CONTROL)
    try:
        page = client.read("history", after=first.next, upto=first.upto)
    except metalog.MetalogError as error:
        verdict(error.code == "trimmed", error)
verdict(len(page.records) == 7, f"after 3 of 10 records, the next page is {page}")
