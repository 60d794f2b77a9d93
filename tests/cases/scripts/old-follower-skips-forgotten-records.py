"""A follower that would miss a record by a forgetting fails with `trimmed`. Here it is the previous release's
`metalog read --follow`, on the new servers. It is paused while its tag gets two records and is forgotten. The
control trims without --forget.
"""

import os
import signal
import subprocess
import time

from kit.case import CONTROL, given, spawn, verdict
from kit.local import Cluster, client_of

OLD = os.environ.get("METALOG_OLD_BINARY")
given(OLD, "METALOG_OLD_BINARY must name a build of a4a6fed")

with Cluster(engines=1, set="retention.ids=0") as c:
    client, address = client_of(c), c.nodes("engine")[0]["address"]
    client.append("order", "placed")
    output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    follower = spawn(OLD, "read", "order", "--follow", "--endpoint", address, **output)
    given("placed" in follower.stdout.readline(), "the follower didn't begin")
    time.sleep(0.3)
    follower.send_signal(signal.SIGSTOP)
    client.append("order", "packed")
    time.sleep(0.3)
    client.trim(client.append("order", "paid").seq + 1, forget=not CONTROL)
    client.append("order", "sent")
    follower.send_signal(signal.SIGCONT)
    time.sleep(2)
    follower.kill()
    saw = follower.stdout.read()
verdict("paid" in saw or "trimmed" in saw, saw)
