"""One storage node has a damaged anchor, and empties its folder once its peer has read its own copy back. The
newest record is in the peer's block that is still filling, and that is bad on its disk. The peer is killed
before the refill has got so far. Right: some file still has a sound copy of that record. The control leaves
the peer's block alone. So that any machine hits the moment, the first node removes files slowly.
"""

import time
from pathlib import Path

from kit.case import CONTROL, given, scratch, until, verdict
from kit.disks import flip, read
from kit.nodes import nodes_from_up
from kit.strace import tampering

NEWEST = b"THE-NEWEST-RECORD"
c = nodes_from_up(scratch() + "/c", "--engines", 1, "--storage", 2, "--shards", 1)
refiller, peer = c.named("storage")
c.put("t", "older", bytes(9000))
c.put("t", "newest", NEWEST)
time.sleep(2)  # For the anchors.

c.stop(refiller)
flip(f"{c.dir}/{refiller}/loop-0/anchor", 30)
drafts = f"{c.dir}/{peer}/loop-0/drafts"
given(NEWEST in read(drafts), "the record isn't in the peer's drafts")
while not CONTROL and NEWEST in read(drafts):
    flip(drafts, read(drafts).find(NEWEST))
given(c.nodes_with(NEWEST) == ([refiller, peer] if CONTROL else [refiller]), "the copies aren't as planned")

c.start(refiller, under=tampering("unlinkat", "delay_enter=200000"))
until(lambda: Path(f"{c.dir}/{refiller}/loop-0/may-empty-folder").exists(), 15, 0.002)
c.stop(peer)
time.sleep(4)
c.start(peer)
serves = until(lambda: c.healthy(0) and c.ids("t") == ["older", "newest"], 15)
print(*(f"{name}: {c.engine(name).get('/healthz')}" for name in (refiller, peer)), sep="\n")
c.stop()
verdict(serves or c.nodes_with(NEWEST), f"these nodes have the acknowledged record: {c.nodes_with(NEWEST)}")
