"""A healthy cluster with 64 shards and records of 512 KiB is backed up. One small record is appended, and
the backup is repeated with --rate 128KiB. It has a few bytes to copy, and must succeed. The control has
records of 4 KiB. It takes about 70 s, since the timeout is the default.
"""

import os
import sys
import time

from kit.case import CONTROL, given, scratch, verdict
from kit.hosts import Local
from kit.local import Engine

root = scratch()
c = Local(root + "/c", "--shards", 64, "--engines", 1)
engine, tag, count = Engine(c.url()), None, 0


def records():
    return [shard["records"] for shard in c.status()["shards"]]


while count < 256 or not tag:  # Also finds a tag of the last shard.
    count += 1
    given(
        engine.append(f"t{count}", "first", os.urandom(4 << 10 if CONTROL else 512 << 10))[0] == 201,
        "an append failed",
    )
    tag = tag or (records()[-1] > 0 and f"t{count}")
time.sleep(3)
c.must("backup", root + "/backup")
given(engine.append(tag, "second", b"small")[0] == 201, "an append failed")
said = []
for _ in range(2 if "--twice" in sys.argv else 1):
    began = time.time()
    status, out = c.run("backup", root + "/backup", "--rate", "128KiB", timeout=150)
    said.append(f"after {time.time() - began:.0f} s: {out.splitlines()[-1]}")
verdict(status == 0, f"{'; '.join(said)} (status --check ends with {c.run('status', '--check')[0]})")
