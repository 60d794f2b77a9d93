"""Two storage nodes are in one rack, and the third in another. The third dies, and appends go on. The
operator replaces it with a node in a new rack, whose copy takes half a minute. Right: the two sound replicas
go on taking appends meanwhile. The control puts the new node in the dead one's rack.

With --grow nothing fails: all three nodes are in one rack, and two nodes in two new racks are added. Its
control puts both in one new rack.
"""

import sys
import time

from kit.case import CONTROL, given, verdict
from kit.domains import Racks

GROW = "--grow" in sys.argv
racks = dict(storage0="rack1", storage1="rack1", storage2="rack2", storage3="rack2" if CONTROL else "rack3")
if GROW:
    racks.update(storage2="rack1", storage4="rack2")

with Racks(racks, shards=2, engines=1) as c:
    tags = [of_shard[0] for of_shard in c.tags_by_shard("engine0")]
    c.load(150)
    c.install("storage3", mbit=40)
    if GROW:
        c.install("storage4", mbit=40)
        commands = [c.begin_member("add", name) for name in ("storage3", "storage4")]
    else:
        c.stop("storage2")
        given(c.serves_within(["engine0"], 20), "two replicas don't serve")
        commands = [c.begin_member("replace", "storage2", "storage3")]
    end = time.monotonic() + 25
    stall, status = c.longest_stall(tags, lambda: time.monotonic() < end, 15)
    print(status)
    given(any("storage3" in shard["replicas"] for shard in c.status()["shards"]), "no replica began to move")
    verdict(
        stall < 15,
        f"the longest wait for an append was {stall:.1f} s" + (", and it goes on" if status else ""),
    )
