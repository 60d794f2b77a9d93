"""One storage node misses an early segment, and the other has a bad block in a later one, which no scrub
has reached. Right: once the segment is put back, every record can be read, since each had a sound copy all
along. The control flips no bit.
"""

from pathlib import Path

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Local, append, ids
from kit.local import Engine

MARK = b"the record that rots"
c = Local(
    scratch() + "/c",
    "--engines",
    1,
    "--storage",
    2,
    "--shards",
    1,
    "--set",
    "storage.segment=1MiB",
    "--set",
    "storage.scrub_per_second=0",
)
acked = append(c.url(), "early", 40, size=100_000, seconds=60)
given(Engine(c.url()).append("t", "mark", MARK * 3)[0] == 201, "an append failed")
acked += ["mark", *append(c.url(), "late", 120, size=100_000, seconds=60)]
given(len(acked) == 161, "the appends failed")
c.must("down")
rotten = next(f for f in Path(c.dir, "storage1").rglob("segment-*") if MARK in f.read_bytes())
if not CONTROL:
    rotten.write_bytes(rotten.read_bytes().replace(MARK, b"u" + MARK[1:], 1))
missing, aside = sorted(Path(c.dir, "storage0").rglob("segment-*"))[1], Path(c.dir, "aside")
missing.rename(aside)
c.run("up", "--timeout", 2)
given(
    until(lambda: missing.exists() or "goes on without" in c.log("storage0"), 90),
    "it still waits for the file",
)
c.must("down")
aside.rename(missing)
c.run("up", "--timeout", 2)
is_whole = until(lambda: ids(c.url()) == acked, 60)
verdict(is_whole, "every record is there" if is_whole else "the log can't be read to its end")
