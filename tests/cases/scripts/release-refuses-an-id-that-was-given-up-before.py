"""A held tag gives up its first record, and trims free that ID. Then a dated HTTP call uses the ID again.
During it, an append releases the tag, and is trimmed. No record had the ID during the call, so it must be
appended. In the control the other append doesn't release.
"""

from kit.case import CONTROL, verdict
from kit.local import Cluster, Engine, client_of, since_of

with Cluster(engines=1, shards=1) as c:
    client, url = client_of(c), c.urls()[0]

    def trim():
        client.trim(client.append("other", "").seq + 1)

    client.append("order", "first", id="open", hold=True)
    client.release("order", before=client.append("order", "summary").seq)
    trim()
    trim()

    since = since_of(url)
    ending = {} if CONTROL else {"release": "true", "upto": client.tail()}
    Engine(url).append("order", "note", "note", **ending)
    trim()
    status, answer = Engine(url).append("order", "open", "second", since=since)
verdict(status in (200, 201), f"{status} {answer}")
