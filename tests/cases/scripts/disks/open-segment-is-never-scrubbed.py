"""Damaged blocks are repaired from peers. 100 records of 4 KiB are appended, and the cluster goes quiet.
One byte of the tenth is flipped in one node's segment file. The scrub has a round every 10 s. Right: within
35 s the record is whole again in that node's files, or the node at least reports a bad block. --control:
the node is restarted before the flip, which seals the segment.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.disks import Disks, flip, read

MARK = b"the-tenth-record"
with Disks() as c:
    for i in range(100):
        c.put("t", f"r{i}", (MARK if i == 10 else b"").ljust(4096, b"."))
    node = next(name for name in c.stores if name != c.primary())
    if CONTROL:
        c.restart(node)
    time.sleep(1)

    def holders():
        return [path for path in c.files(node, "segment-*") if MARK in read(path)]

    given(len(holders()) == 1, "the record isn't in one segment")
    flip(path := holders()[0], read(path).find(MARK))
    seen = until(lambda: holders() or c.metric(node, "log_bad_blocks") > 0, 35, 1)
    verdict(
        seen,
        "the damage was found"
        if seen
        else f"after 35 s the byte is still wrong, log_bad_blocks is 0, and the replica is "
        f"{'healthy' if c.healthy() else 'unhealthy'}",
    )
