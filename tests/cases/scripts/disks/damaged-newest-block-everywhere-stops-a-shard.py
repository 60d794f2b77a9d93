"""All nodes are killed, and a bit of the newest record is flipped on each of the three replicas. That is more
damage than the promises cover, and nothing tells the lost record's tag or ID. Right: the shard refuses
appends and reads, and says why. The control spares one replica, and the shard serves.
"""

import time
from pathlib import Path

from kit.case import CONTROL, given, until, verdict
from kit.core_log import cluster
from kit.disks import flip

MARK = b"the newest record"
c, client = cluster("storage.segment=4MiB", shards=1)
for n in range(20):
    client.append("orders", bytes(1000), id=str(n))
client.append("orders", MARK, id="newest")
given(until(lambda: len(c.nodes_with(MARK)) == 3), "a replica lacks the record")
time.sleep(2)
c.stop()
for name in c.named("storage")[CONTROL:]:
    for path in filter(Path.is_file, map(Path, c.files(name, "*"))):
        while (at := path.read_bytes().find(MARK)) >= 0:
            flip(path, at)
c.start()


def appends():
    return c.engine().append("parcels", "later", b"x", timeout=2)[0] in (200, 201)


def says_why():
    return "damaged" in "".join(map(c.log, c.named("storage")))


if CONTROL:
    verdict(until(appends, 60), f"storage2 says {c.engine('storage2').get('/healthz')}")
has_said = until(says_why, 30)
read = until(lambda: c.engine().get(tag="orders", timeout=2)[0], 60)  # It is 0 until the engine listens.
verdict(
    has_said and read == 503 and not appends(),
    f"a read got {read}, and storage2 says {c.engine('storage2').get('/healthz')}",
)
