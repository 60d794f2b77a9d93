"""A hold that a trim has passed is released, and the next trim frees its ID. The tag is held again, and a
dated HTTP call uses that ID. During it, an append releases the tag and is trimmed, and the shard copies
forward for the first trim. No record had the ID during the call, so it must be appended. In the control the
other append doesn't release.
"""

import time

from kit.case import CONTROL, given, verdict
from kit.local import Cluster, Engine, client_of, since_of

with Cluster(engines=1, shards=1) as c:
    client, url = client_of(c), c.urls()[0]

    def trim():
        client.trim(client.append("other", "").seq + 1)

    client.append("order", "first", id="open", hold=True)
    trim()
    first_trim_at = time.monotonic()
    client.release("order")
    trim()
    client.append("order", "anew", hold=True)

    since = since_of(url)
    client.append("order", "note", release=not CONTROL)
    trim()
    time.sleep(max(0, first_trim_at + 18 - time.monotonic()))  # One pass comes in this time, and not two.
    status, answer = Engine(url).append("order", "open", "second", since=since)
given(status in (200, 201) or "appended before" in str(answer), f"it came too late: {status} {answer}")
verdict(status in (200, 201), f"{status} {answer}")
