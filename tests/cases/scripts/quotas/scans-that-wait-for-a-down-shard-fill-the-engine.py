"""One shard's replicas are all down. Readers keep scanning the log, and wait for that shard. A function
appends to the shard that works, through the same engine.

Right: the appends succeed. "Other shards keep working" while one is down.
With --control, the readers wait for a tag of the shard that is down.
"""

import threading
import time

from kit.case import CONTROL, given, option, verdict
from kit.core_log import attempt, client_of, cluster, metric
from metalog import MetalogError

READERS = option("--readers", 100)
DATA = bytes(256)

c, log = cluster("engine.memory=" + option("--memory", "16MiB"), storage=6, shards=2)
groups = [shard["replicas"] for shard in c.status()["shards"]]
given(not set(groups[0]) & set(groups[1]), f"the shards share nodes: {groups}")

for n in range(1000):
    log.append(f"tag/{n % 60}", bytes(256))
working, down = (list(log.records(share=(shard, 2))) for shard in (0, 1))
c.stop(*groups[1])
log.append(working[0].tag, "its shard still works")


def reader():
    own = client_of(c, timeout=30)
    while True:
        attempt(lambda: own.read(down[0].tag if CONTROL else None, after=down[0].seq - 1))


for _ in range(READERS):
    threading.Thread(target=reader, daemon=True).start()
    time.sleep(0.01)
time.sleep(3)

answers = [attempt(lambda: log.append(working[0].tag, DATA, timeout=3)) for _ in range(6)]
failures = [answer for answer in answers if isinstance(answer, MetalogError)]
held = metric(c, "engine0", "engine_request_bytes")
verdict(
    not failures,
    f"{len(failures)} of {len(answers)} appends failed, with {held:.0f} bytes in flight: {failures[:1]}",
)
