"""A held record is below a trim. One storage node loses its index, and the other's copy of that record has a
flipped bit. Right: some held file still has a sound copy. The control flips no bit.
"""

from pathlib import Path

from kit.case import CONTROL, given, scratch, until, verdict
from kit.disks import flip, read
from kit.hosts import Local, append
from kit.local import Engine

MARK = b"the record that is held"
SETTINGS = ["--set", "storage.scrub_per_second=0", "--set", "storage.segment=1MiB"]
# The other shard brings a checkpoint, after which the old files go.
c = Local(scratch() + "/c", "--engines", 1, "--storage", 2, "--storage-loops", 1, "--shards", 2, *SETTINGS)


def copies(pattern, node=""):
    return [f for f in Path(c.dir, node).rglob(pattern) if MARK in read(f)]


c.must("append", "t", "first", "--hold")
# The scrub of a held file begins at its front.
for i, data in enumerate([bytes(100_000)] * 60 + [MARK]):
    given(Engine(c.url(), 60).append("t", str(i), data)[0] in (200, 201), "an append failed")
given(len(append(c.url(), "filler", 40, size=100_000, seconds=120)) == 40, "the appends failed")
c.must("trim", "--before", 102)
given(until(lambda: len(copies("held-*")) == 2 and not copies("segment-*"), 90), "the log keeps the record")
c.must("down")
for file in [] if CONTROL else copies("held-*", "storage1"):
    flip(file, read(file).index(MARK))
(own,) = copies("held-*", "storage0")
own.with_name("index.manifest").unlink()
c.run("up", "--timeout", 2)
until(lambda: own not in copies("held-*"), 15)
c.must("down")
verdict(copies("held-*"), f"{len(copies('held-*'))} held files have the record")
