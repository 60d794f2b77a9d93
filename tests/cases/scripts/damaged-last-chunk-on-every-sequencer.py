"""Every node is killed as soon as an append is acknowledged, and on every sequencer the chunk that ordered it
gets a flipped bit. No sound chunk follows, so that looks like a torn write. Right: the record keeps its
number, or the cluster refuses to serve. The control leaves one sequencer's files alone, and must serve.
"""

import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.disks import flip, read
from kit.nodes import nodes_from_up

BLOCK = 4096

c = nodes_from_up(scratch() + "/c", "--engines", 1, "--shards", 1, "--set", "sequencer.file=1MiB")
c.put("t", "first", b"x")
time.sleep(1.5)
files = {name: c.files(name, "metalog-*") for name in c.named("sequencer")}
before = {path: read(path) for paths in files.values() for path in paths}
seq = c.put("t", "last", b"x")
time.sleep(0.2 if CONTROL else 0)  # Then the one that is left alone has the cut too.
c.stop()

flipped = 0
for path in [path for paths in list(files.values())[CONTROL:] for path in paths]:
    now = read(path)
    for at in range(0, len(now), BLOCK):
        if now[at : at + BLOCK] != before[path][at : at + BLOCK]:
            flip(path, at)
            flipped += 1
given(flipped, "no chunk was written")
c.start()

until(lambda: len(c.halted()) >= 2 or c.healthy(0), 25)
status, reply = c.engine().append("t", "new", b"x", timeout=5)
if status not in (200, 201):
    verdict(not CONTROL and len(c.halted()) >= 2, f"the cluster refuses to serve: {c.halted() or reply}")
verdict(c.ids("t") == ["first", "last", "new"], f"{seq} was acknowledged, and the tag has {c.ids('t')}")
