"""One shard's replicas are all down. Functions keep appending records whose home works, but which have a
further tag on that shard. Another function appends plain records of that size to the working shard, through
the same engine.

Right: the plain appends succeed. "Other shards keep working" while one is down.
With --control, the waiting records have their home tag on the shard that is down, and no further tag.
"""

import os
import threading
import time

from kit.case import CONTROL, given, option, verdict
from kit.core_log import attempt, client_of, cluster, metric
from metalog import MetalogError

FUNCTIONS = option("--functions", 300)
DATA = os.urandom(option("--kib", 16) << 10)

c, log = cluster("engine.memory=" + option("--memory", "16MiB"), storage=6, shards=2)
groups = [shard["replicas"] for shard in c.status()["shards"]]
given(not set(groups[0]) & set(groups[1]), f"the shards share nodes: {groups}")

for n in range(60):
    log.append(f"tag/{n}", "first")
working, down = ([record.tag for record in log.records(share=(shard, 2))] for shard in (0, 1))
c.stop(*groups[1])
log.append(working[0], "its shard still works")


def function():
    own = client_of(c, timeout=30)
    while True:
        attempt(lambda: own.append(down[0], DATA) if CONTROL else own.append(working[1], DATA, also=down[:1]))


for _ in range(FUNCTIONS):
    threading.Thread(target=function, daemon=True).start()
    time.sleep(0.01)
time.sleep(3)

answers = [attempt(lambda: log.append(working[0], DATA, timeout=3)) for _ in range(6)]
failures = [answer for answer in answers if isinstance(answer, MetalogError)]
held = metric(c, "engine0", "engine_request_bytes")
verdict(
    not failures,
    f"{len(failures)} of {len(answers)} appends failed, with {held:.0f} bytes in flight: {failures[:1]}",
)
