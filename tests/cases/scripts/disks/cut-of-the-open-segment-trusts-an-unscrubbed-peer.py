"""One storage node has a bad block in its open segment, which has no table to repair it by. The other has
one in a later record, which no scrub has reached. Right: some file still has a sound copy of that later
record. The control flips no bit in the open segment.
"""

import os
import signal
import sys
from pathlib import Path

from kit.case import CONTROL, given, scratch, until, verdict
from kit.disks import alive, flip, read
from kit.hosts import Local, append, ids
from kit.local import Engine

EARLIER, LATER = "the-earlier-record", "the-later-record"
SETTINGS = ["--set", "storage.scrub_per_second=0", "--set", "storage.index_postings=64"]
c = Local(scratch() + "/c", "--engines", 1, "--storage", 2, "--storage-loops", 1, "--shards", 1, *SETTINGS)


def data_of(record):
    return record.upper().encode()


def segments_with(record, node=""):
    return [f for f in Path(c.dir, node).rglob("*segment-*") if data_of(record) in read(f)]


def rot(record, node):
    for file in segments_with(record, node):
        file.write_bytes(file.read_bytes().replace(data_of(record), b"U" + data_of(record)[1:]))


for record in (EARLIER, LATER):
    given(
        Engine(c.url(), 60).append("t", record, data_of(record) + bytes(9000))[0] == 201, "an append failed"
    )
# These bring an index checkpoint, so that a boot doesn't read the two.
acked = [EARLIER, LATER, *append(c.url(), "late", 200, seconds=120)]
os.kill(pid := c.node("storage1")["pid"], signal.SIGKILL)
given(until(lambda: not alive(pid), 60), "the node still runs")
c.must("up")
given(until(lambda: list(Path(c.dir, "storage1").rglob("table-*")), 60), "its boot has sealed no segment")
acked += append(c.url(), "last", 50, seconds=120)
c.must("down")
rot(LATER, "storage1")
if not CONTROL and "--anchor" in sys.argv:
    flip(Path(c.dir, "storage0/loop-0/anchor"), 30)
elif not CONTROL:
    rot(EARLIER, "storage0")
given(segments_with(LATER), "the later record has no sound copy")
c.run("up", "--timeout", 2)
until(
    lambda: (
        not segments_with(LATER)
        or "no peer has read" in c.log("storage0")
        or (CONTROL and ids(c.url()) == acked)
    ),
    20,
)
c.must("down")
verdict(segments_with(LATER), f"{len(segments_with(LATER))} files have the later record")
