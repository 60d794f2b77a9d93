"""Three new nodes with pinned_shards = [0] are put into the file, and the sequencers are restarted so
that the pins apply. The new nodes haven't been added yet. Shard 0 must keep its three replicas, and so
outlive one failed node. The control puts the same nodes in without a list.
"""

import signal
import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Hosts, append

root = scratch()
c = Hosts(root + "/c", [f"127.0.0.{i}" for i in (1, 2, 3)], "--shards", 2)
c.start()
given(c.healthy() and len(append(c.url(), "before", 30)) == 30, "the cluster doesn't serve")
with open(c.file, "a") as file:
    for i in range(3):
        file.write(
            f'\n[[node]]\nname = "hot{i}"\nrole = "storage"\naddress = "127.0.0.1{i}:7400"\ndir = '
            f'"data/hot{i}"\n' + ("" if CONTROL else "pinned_shards = [0]\n")
        )
for name in ("sequencer0", "sequencer1", "sequencer2"):
    c.stop(name, number=signal.SIGTERM)
    c.start(name)
    time.sleep(2)
until(lambda: len(c.status()["shards"][0]["replicas"]) < 3, 5)
replicas, check = c.status()["shards"][0]["replicas"], c.cli("status", "--check")[0]
c.stop(replicas[0])
acked = append(c.url(), "after", 30, seconds=10)
verdict(
    len(replicas) == 3 and len(acked) == 30,
    f"shard 0 is on {replicas}, and status --check ends with {check}. With {replicas[0]} killed, "
    f"{len(acked)} of 30 appends succeeded in 10 s",
)
