"""One of two storage nodes restarts, and can't read a spare segment, which has never held a record. Right: it
does without that file, and the cluster takes appends again. The control has three storage nodes.
"""

import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.disks import read
from kit.nodes import nodes_from_up
from kit.strace import tampering

c = nodes_from_up(scratch() + "/c", "--engines", 1, "--shards", 1, "--storage", 3 if CONTROL else 2)
c.put("t", "first", b"x")
time.sleep(3)
c.stop("storage0")
spares = [path for path in c.files("storage0", "segment-*") if read(path) and not read(path).strip(b"\0")]
given(spares, "it has prepared no spare")
c.start("storage0", under=tampering("preadv", "error=EIO", spares[0]))
time.sleep(1)
serves = until(
    lambda: c.healthy(0) and c.engine().append("t", "second", b"x", timeout=2)[0] in (200, 201), 45
)
verdict(serves, f"its /healthz gives {c.engine('storage0').get('/healthz')}")
