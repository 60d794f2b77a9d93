"""A tag that was never held has a record, which a trim takes. A new call with that freed ID begins. While
it is on its way, an append with `release` comes, which releases nothing, and a trim passes it. No record
had the ID during the call, so it is a new append. In the control that append has no `release`.
"""

from kit.case import CONTROL, verdict
from kit.local import Cluster, Engine, client_of, since_of

with Cluster(engines=1) as c:
    client, url = client_of(c), c.urls()[0]
    client.append("elsewhere", "x", hold=True)
    client.trim(client.append("t", "first", id="open").seq + 1)
    since = since_of(url)
    client.trim(client.append("t", "end", release=not CONTROL).seq + 1)
    status, answer = Engine(url).append("t", "open", b"new", since=since)
verdict(status == 201 or answer.get("retry", False), f"{status} {answer}")
