"""A tag was held and released, and trims have freed its IDs. Later a dated HTTP call uses one of them again.
During it, another append with `release` comes to the unheld tag, and is trimmed. No record had the ID during
the call, so it must be appended. In the control the other append doesn't release.
"""

import time

import metalog
from kit.case import CONTROL, given, option, verdict
from kit.local import Cluster, Engine, client_of, since_of

with Cluster(engines=1, shards=1, set="storage.index_postings=1024") as c:
    client, url = client_of(c), c.urls()[0]

    def trim_past(count):
        for _ in range(count):
            client.append_batch("other", [metalog.Entry(b"")] * 1000)
        client.trim(client.append("other", "").seq + 1)

    client.append("order", "first life", id="open", hold=True)
    for _ in range(3):
        trim_past(25)
    client.release("order")
    time.sleep(option("--wait", 17))  # The shard copies forward, and stores the hold as ended.
    trim_past(0)
    trim_past(0)
    given(not list(client.held("order")), "the tag is held")

    since = since_of(url)
    client.trim(client.append("order", "note", release=not CONTROL).seq + 1)
    status, answer = Engine(url).append("order", "open", "second life", since=since)
verdict(status in (200, 201), f"{status} {answer}")
