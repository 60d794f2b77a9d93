"""A follower that would miss a record by a forgetting fails with `trimmed`. Here it is the previous release's
`metalog read --follow`, on the new servers. It goes on from a saved position after its tag got two records
and was forgotten. The control trims without --forget.
"""

import os
import subprocess
import time

from kit.case import CONTROL, given, spawn, verdict
from kit.local import Cluster, client_of

OLD = os.environ.get("METALOG_OLD_BINARY")
given(OLD, "METALOG_OLD_BINARY must name a build of a4a6fed")

with Cluster(engines=1, set="retention.ids=0") as c:
    client, address = client_of(c), c.nodes("engine")[0]["address"]
    saved = client.append("order", "placed").seq
    client.append("order", "packed")
    client.trim(client.append("order", "paid").seq + 1, forget=not CONTROL)
    client.append("order", "sent")
    output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    follower = spawn(OLD, "read", "order", "--follow", "--after", str(saved), "--endpoint", address, **output)
    time.sleep(2)
    follower.kill()
    saw = follower.stdout.read()
given(saw, "the follower didn't begin")
verdict("paid" in saw or "trimmed" in saw, saw)
