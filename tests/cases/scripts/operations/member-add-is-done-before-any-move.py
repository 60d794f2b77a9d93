"""A fourth storage node is added while an old one is paused for a few seconds. `member add` waits for the
replicas to move, so when it reports success, the new node must have some. It may also wait, or fail.
--control: no node is paused.
"""

import threading
import time

from kit.case import CONTROL, given, until, verdict
from kit.local import Cluster, run_metalog

with Cluster(storage=3, shards=8, engines=1) as c:

    def count():
        return sum("storage3" in str(shard["replicas"]) for shard in c.status()["shards"])

    if not CONTROL:
        c.pause(c.nodes("storage")[0])
        time.sleep(1)
    threading.Timer(8, c.resume).start()
    added = run_metalog("member", "add", "storage3", "--role", "storage", "--dir", c.dir)
    at_first = count()
    given(until(count, 60), "the new node never got a replica")
    verdict(
        added.returncode != 0 or at_first > 0,
        f"`member add` ended with {added.returncode} and said {(added.stdout + added.stderr)[-200:]!r}; "
        f"the new node then had {at_first} replicas",
    )
