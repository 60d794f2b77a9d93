"""A new cluster's three sequencers start first, and are restarted once before any storage node is up. Then
two of the three storage nodes start. The third stays away, which is within f. Right: the cluster takes an
append, as in 0.5.0. --control: the sequencers aren't restarted.
"""

import shutil
import signal
import time

from kit.case import CONTROL, scratch, until, verdict
from kit.nodes import nodes_from_up

c = nodes_from_up(scratch(), "--shards", 2, "--engines", 1, "--set", "storage.segment=4MiB", start=False)
for name in c.nodes:
    shutil.rmtree(f"{c.dir}/{name}", ignore_errors=True)
sequencers = c.named("sequencer")
c.start(*sequencers, "engine0")
time.sleep(2)
if not CONTROL:
    c.stop(*sequencers, how=signal.SIGTERM)
    c.start(*sequencers)
c.start("storage0", "storage1")
took = until(lambda: c.engine().append("t", "first", b"x", timeout=2)[0] in (200, 201), 20)
verdict(
    took,
    f"an append {'is acknowledged' if took else 'fails for 20 s'}: {c.engine('sequencer0').get('/healthz')}",
)
