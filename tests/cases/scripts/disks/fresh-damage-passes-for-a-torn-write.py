"""The only storage node is killed right after some appends, and a bit of one is flipped. Right: the next
boot leaves the later, sound records on the disk. The control waits two seconds before the kill.
"""

import os
import signal
import time
from pathlib import Path

from kit.case import CONTROL, given, scratch, verdict
from kit.hosts import Local
from kit.local import Engine

c = Local(scratch() + "/c", "--engines", 1, "--storage", 1, "--f", 0, "--shards", 1)
engine, pid = Engine(c.url()), c.node("storage0")["pid"]
for name in ("early", "middle", "late"):
    given(engine.append("t", name, f"the {name} mark".encode() + bytes(10_000))[0] == 201, "an append failed")
time.sleep(2 if CONTROL else 0)
os.kill(pid, signal.SIGKILL)
c.must("down")
segment = next(f for f in Path(c.dir).rglob("segment-*") if b"the late mark" in f.read_bytes())
segment.write_bytes(segment.read_bytes().replace(b"the middle mark", b"uhe middle mark"))
c.run("up", "--timeout", 2)
is_kept = segment.exists() and b"the late mark" in segment.read_bytes()
verdict(is_kept, f"the last record is {'still there' if is_kept else 'gone'}")
