"""A cluster may have as few as f+1 storage nodes. With two and f = 1, storage0 dies. `member replace
storage0 fresh` leaves as many nodes as there were, so it must succeed, and leave a healthy cluster. The
control has three storage nodes.
"""

import os
import signal

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Local, append

root = scratch()
c = Local(root + "/c", "--storage", 3 if CONTROL else 2, "--engines", 1, "--shards", 4)
given(len(append(c.url(), "r", 20)) == 20, "appends failed")
os.kill(c.node("storage0")["pid"], signal.SIGKILL)
status, out = c.run("member", "replace", "storage0", "fresh", timeout=40)
well = until(lambda: c.run("status", "--check")[0] == 0, 10)
verdict(
    status == 0 and well,
    f"replace exited with {status}: {out.splitlines()[-1]}; problems: {c.status()['problems']}",
)
