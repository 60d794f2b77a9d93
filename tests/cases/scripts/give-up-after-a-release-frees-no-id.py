"""A held tag is released, and then gives its first record up. The next trim must free that record's request
ID, though it doesn't reach the tag's last record. In the control the give-up comes before the release.
"""

from kit.case import CONTROL, verdict
from kit.local import Cluster, Engine, client_of, since_of

with Cluster(engines=1, shards=1) as c:
    client, url = client_of(c), c.urls()[0]
    client.append("order", "first", id="open", hold=True)
    summary = client.append("order", "summary").seq
    for before in (summary, None) if CONTROL else (None, summary):
        client.release("order", before=before)
    client.trim(summary)
    status, answer = Engine(url).append("order", "open", "second", since=since_of(url))
verdict(status in (200, 201), f"{status} {answer}")
