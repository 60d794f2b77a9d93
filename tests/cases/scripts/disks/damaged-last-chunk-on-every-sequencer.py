"""Every node is killed as soon as some appends are acknowledged, and on every sequencer their cuts' chunks
get flipped bits. No sound chunk follows, so that looks like a torn write. Right: the records keep their
numbers, or the cluster refuses to serve. The control leaves one sequencer's files alone, and must serve.
"""

import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.disks import flip, read
from kit.nodes import nodes_from_up

BLOCK = 4096

c = nodes_from_up(scratch() + "/c", "--engines", 1, "--shards", 4, "--set", "sequencer.file=1MiB")
c.put("t", "first", b"x")
time.sleep(1.5)
files = {name: c.files(name, "metalog-*") for name in c.named("sequencer")}
before = {path: read(path) for paths in files.values() for path in paths}
acked = {f"t{i}": [c.put(f"t{i}", "last", b"x")] for i in range(8)}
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
now = {tag: [it["seq"] for it in c.engine().get(tag=tag)[1]["records"]] for tag in acked}
verdict(now == acked, f"these were acknowledged: {acked}, and the tags have: {now}")
