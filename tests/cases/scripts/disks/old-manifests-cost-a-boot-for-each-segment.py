"""One storage node of three has refilled, and later gets its manifests from before that back. Its log has
about forty segments, of 10 MB together. Right: it mends itself or refills in about the time that a refill
takes. The control leaves the manifests alone.
"""

import os
import shutil
import time
from pathlib import Path

from kit.case import CONTROL, given, scratch, verdict
from kit.nodes import nodes_from_up

c = nodes_from_up(scratch() + "/c", "--shards", 2, "--engines", 1, "--set", "storage.segment=256KiB")
victim, engine = "storage0", c.engine()
for n in range(500):
    c.put(f"t{n % 9}", f"r{n}", os.urandom(20000), engine)
time.sleep(1)
old = {path: Path(path).read_bytes() for path in c.files(victim, "manifest-*")}
c.stop(victim)
shutil.rmtree(f"{c.dir}/{victim}")
c.start(victim)
time.sleep(1)
given(c.healthy(), "it didn't refill")
time.sleep(2)

c.stop(victim)
for path, content in {} if CONTROL else old.items():
    Path(path).write_bytes(content)
c.start(victim)
time.sleep(1)
healthy = c.healthy(60)
verdict(
    healthy, f"healthy within 60 s: {healthy}; its loop booted {c.log(victim).count('starting again')} times"
)
