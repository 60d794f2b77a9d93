"""Damaged blocks are repaired from peers. 900 blocks in a row (3.5 MiB) of one node's segment are zeroed.
The scrub reads them all within a second. Right: once the node has stopped repairing, and says that it is
healthy with no bad block, none of them is left. --control: 200 blocks.
"""

import os
import time

from kit.case import CONTROL, MIB, given, until, verdict
from kit.disks import Disks, read

BLOCKS, FIRST, ZERO = 200 if CONTROL else 900, 4, bytes(4096)
with Disks() as c:
    node = c.stores[1]
    c.fill(8, size=1024)  # One record at a time, so each is a batch.

    def blocks(path):
        return [
            data[i * 4096 : (i + 1) * 4096] for data in [read(path)] for i in range(FIRST, FIRST + BLOCKS)
        ]

    path = next(
        (
            p
            for p in c.files(node, "segment-*")
            if os.path.getsize(p) >= 4 * MIB and all(b not in (ZERO, b"") for b in blocks(p))
        ),
        None,
    )
    given(path, "no segment is large enough")
    with open(path, "r+b") as file:
        file.seek(FIRST * 4096)
        file.write(ZERO * BLOCKS)
        file.flush()
        os.fsync(file.fileno())

    def repaired():
        return c.metric(node, "log_repaired_blocks_total")

    given(until(lambda: repaired() > 0, 60), "the scrub found nothing")

    def at_rest():
        before = repaired()
        time.sleep(3)
        return repaired() == before and c.metric(node, "log_bad_blocks") == 0 and c.healthy()

    given(until(at_rest, 60), "the repairs didn't end")
    given(blocks(path)[0] != ZERO, "a round had passed the first block when the damage came")
    left = blocks(path).count(ZERO)
    verdict(
        left == 0,
        f"{node} is healthy with log_bad_blocks = 0 after {repaired():.0f} repairs, and {left} of "
        f"{BLOCKS} blocks are still damaged",
    )
