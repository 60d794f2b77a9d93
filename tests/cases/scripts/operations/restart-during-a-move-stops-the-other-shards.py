"""One storage node of four is drained, so the other three copy its shards. Meanwhile those three are
restarted, as after a power cut. No file is touched, and every shard still has its three whole replicas.
Right: appends go on within seconds, as after any restart. Slow reads of segments stand in for a long log. The
control drains no node. With --one the fourth node is dead instead, and only one of the others is restarted
during the rebuild.
"""

import os
import sys
import time

from kit.case import BIN, CONTROL, given, scratch, sh, spawn, until, verdict
from kit.nodes import go_without_io_uring, nodes_from_up
from kit.strace import tampering

ONE = "--one" in sys.argv
TAGS = [f"account/{n}" for n in range(32)]
go_without_io_uring()
sh(f"mount -t tmpfs -o size=2g none {(root := scratch())}")
settings = ["storage.segment=4MiB", "storage.recent=8MiB", "storage.cache=4MiB", "storage.index_postings=64"]
flags = [word for it in (*settings, "sequencer.rebuild_after=10m") for word in ("--set", it)]
c = nodes_from_up(root + "/c", "--storage", 4, "--engines", 1, *flags)
*others, leaver = stores = c.named("storage")
engine = c.engine()
for n in range(1200):
    c.put(TAGS[n % len(TAGS)], f"old{n}", os.urandom(256 << 10), engine)
old_segments = {name: c.files(name, "segment-*")[:-5] for name in stores}
for n in range(600):
    c.put(TAGS[n % len(TAGS)], f"new{n}", b"x", engine)


def start(*names):
    for name in names:
        c.start(name, under=tampering("preadv", "delay_enter=400000", *old_segments[name]))


def copiers():
    moving = [shard["replicas"] for shard in c.status()["shards"] if len(shard["replicas"]) > 3]
    return {replicas[-1] for replicas in moving}


def stalled_tags():
    calls = ((tag, c.engine().append(tag, os.urandom(8).hex(), b"x", timeout=1)) for tag in TAGS)
    return next(([tag, reply] for tag, (status, reply) in calls if status not in (200, 201)), None)


c.stop(*stores)
start(*stores)
given(until(lambda: not stalled_tags(), 30) and c.healthy(), "the cluster doesn't serve")
if ONE:
    c.stop(leaver)
if not CONTROL:
    spawn(BIN, "member", "drain", leaver, "--endpoint", c.nodes["engine0"]["address"])
    given(until(copiers, 20), "no move began")
time.sleep(2)
given(not stalled_tags(), "the cluster doesn't serve before the restart")
restarted = [min(copiers(), default=others[0])] if ONE else others
print("these copy a shard:", copiers(), "and these are restarted:", restarted)
c.stop(*restarted)
start(*restarted)

began = time.monotonic()
serves = until(lambda: not stalled_tags(), 60)
stall = time.monotonic() - began
print(
    *(line for name in restarted for line in c.log(name).split("\n") if "deletes nothing" in line), sep="\n"
)
verdict(serves and stall < 15, f"after the restart, some shard took no append for {stall:.0f} s")
