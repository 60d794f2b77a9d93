"""Every storage node is killed, and starts without its `anchor` and its `drafts`. The files are then put
back. Right: the cluster goes on with every record. The control sets no file aside.
"""

import os
import signal
import time
from pathlib import Path

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Local, append, ids

c = Local(scratch() + "/c", "--engines", 1)
acked = append(c.url(), "early", 20, size=1000, seconds=60)
c.must("down")
c.must("up")
acked += append(c.url(), "late", 25, size=300, seconds=60)
given(len(acked) == 45, "the appends failed")
time.sleep(2)
for pid in [c.node(f"storage{n}")["pid"] for n in range(3)]:
    os.kill(pid, signal.SIGKILL)
c.must("down")
names = [] if CONTROL else ["anchor", "drafts"]
files = [file for name in names for file in Path(c.dir).glob(f"storage*/**/{name}")]
given(len(files) == 3 * len(names), "the files weren't found")
aside = [file.rename(Path(c.dir, f"{number}.aside")) for number, file in enumerate(files)]
c.run("up", "--timeout", 5)
c.must("down")
for kept, file in zip(aside, files, strict=True):
    kept.rename(file)
serves = c.run("up", "--timeout", 15)[0] == 0
verdict(serves and until(lambda: ids(c.url()) == acked, 30), c.run("status")[1].split("\n")[0])
