"""A bad block is repaired or freed. A tag is held. One follower is stopped, a trim passes half the log, and
the others free that half. A byte of a trimmed record is flipped in the follower's log, and it is started.
Right: it is healthy within 7 s of finding the block, and has the held record. --control: no trim.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.disks import Disks, flip, read

with Disks() as c:
    c.put("h", "held", b"HELD" + b"x" * 300, hold="true")
    first = c.fill(1)
    c.put("t", "bad", b"TRIMMED" + b"x" * 300)
    middle = c.fill(2)
    c.fill(2)
    node = next(name for name in c.stores if name != c.primary())
    c.run("trim", "--before", first)  # It makes a checkpoint, so a start doesn't read the block.
    given(until(lambda: all(c.files(name, "held-*") for name in c.stores), 45), "no held files")
    time.sleep(2)
    c.stop(node)
    if not CONTROL:
        c.run("trim", "--before", middle)
        time.sleep(18)
    path = next(path for path in c.files(node, "segment-*") if b"TRIMMED" in read(path))
    flip(path, read(path).find(b"TRIMMED") + 20)
    c.start(node)
    given(until(lambda: "has a bad block" in c.log(node), 7, 0.05), "the block wasn't found in the grace")
    began = time.time()
    time.sleep(1)
    healthy = until(c.healthy, 45)
    took = time.time() - began
    has_copy = any(b"HELD" in read(path) for path in c.files(node, "held-*"))
    verdict(
        healthy and took < 7 and has_copy,
        f"the replica was {'healthy' if healthy else 'still damaged'} after {took:.0f} s, "
        f"{'with' if has_copy else 'without'} the held record",
    )
