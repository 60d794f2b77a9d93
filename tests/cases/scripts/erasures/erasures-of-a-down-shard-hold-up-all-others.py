"""One shard's replicas are all down. A job is erasing a hundred of its tags, with a timeout of a minute.
Another client erases a tag of the other shard, which works, through the same engine.

Right: that erasure returns. "Other shards keep working" while one is down.
With --control, the job has only 20 tags.
"""

import threading
import time

from kit.case import CONTROL, given, verdict
from kit.core_log import attempt, client_of, cluster

c, log = cluster(storage=6, shards=2)
groups = [shard["replicas"] for shard in c.status()["shards"]]
given(not set(groups[0]) & set(groups[1]), f"the shards share nodes: {groups}")

for n in range(400):
    log.append(f"person/{n}", "personal data")
working, down = ([record.tag for record in log.records(share=(shard, 2))] for shard in (0, 1))
given(min(len(working), len(down)) >= 100, "the tags fell unevenly")

c.stop(*groups[1])
log.append(working[0], "its shard still works")
for tag in down[: 20 if CONTROL else 100]:
    threading.Thread(target=attempt, args=[lambda tag=tag: log.erase(tag)], daemon=True).start()
time.sleep(4)

other = client_of(c, timeout=10)
other.append(working[0], "and so does the engine")
error = attempt(lambda: other.erase(working[1]))
verdict(error is None, f"the erasure on the working shard gave {error!r}")
