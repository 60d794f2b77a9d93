"""A damaged held file is repaired. A held tag is released. One follower is stopped, a trim passes the
release, and the others drop the tag. A byte of the tag's copy is flipped in the follower's held file, and
it is started. Right: it is healthy within 10 s, as it is after about 1 s when the peers still have the
record. --control: no trim after the release.
"""

import os
import time

from kit.case import CONTROL, given, until, verdict
from kit.disks import Disks, flip, read

with Disks("retention.ids=0") as c:
    for i in range(5):
        last = c.put("h", f"i{i}", b"HELD%03d" % i + b"x" * 300, hold="true")
    c.run("trim", "--before", last + 1)
    node = next(name for name in c.stores if name != c.primary())

    def has_copy(name):
        return any(b"HELD002" in read(path) for path in c.files(name, "held-*"))

    given(until(lambda: all(map(has_copy, c.stores)), 30), "no held files")
    last = c.put("h", "end", b"end", release="true", upto=c.engine().get("/v1/tail")[1]["seq"])
    c.put("other", "o", b"o")
    time.sleep(3)
    c.stop(node)
    if not CONTROL:
        c.run("trim", "--before", last + 1)
        given(
            until(lambda: not any(has_copy(name) for name in c.stores if name != node), 45),
            "the peers kept the tag",
        )
    path = c.files(node, "held-*")[0]
    flip(path, read(path).find(b"HELD002") + 20)
    c.start(node)
    began = time.time()
    repaired = until(lambda: not os.path.exists(path) and c.healthy(), 45)
    took = time.time() - began
    verdict(
        repaired and took < 10,
        f"the replica was {'repaired after' if repaired else 'still damaged after'} {took:.0f} s",
    )
