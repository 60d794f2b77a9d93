"""Each storage node starts without another one of its segments, and the files are then put back. Right: the
nodes delete nothing meanwhile, go on by themselves, and have every record. The control sets no file aside.
"""

from pathlib import Path

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Local, append, ids

RECORDS = 120
c = Local(scratch() + "/c", "--engines", 1, "--set", "storage.segment=1MiB")
acked = append(c.url(), "r", RECORDS, size=100_000, seconds=60)
given(len(acked) == RECORDS, "the appends failed")
c.must("down")
names = [] if CONTROL else [f"storage{n}" for n in range(3)]
files = [sorted(Path(c.dir, name).rglob("segment-*"))[2 + 2 * n] for n, name in enumerate(names)]
for name, file in zip(names, files, strict=True):
    file.rename(Path(c.dir, name + ".aside"))
c.run("up", "--timeout", 2)
until(lambda: all(file.name in c.log(name) for name, file in zip(names, files, strict=True)), 30)
for name, file in zip(names, files, strict=True):
    Path(c.dir, name + ".aside").rename(file)
serves = until(lambda: c.run("status", "--check")[0] == 0, 30)
verdict(serves and until(lambda: ids(c.url()) == acked, 30), c.run("status")[1].split("\n")[0])
