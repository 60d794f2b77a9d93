"""Three equal hosts are offered one and a half times their peak for 25 s, evenly. No node has a fault.

Right: no shard fails over. The control offers half of the peak.
"""

import time

from kit.case import CONTROL, verdict
from kit.small_drill import Hosts

c = Hosts()
peak = c.peak(warmup=4)
REASONS = "is slower than its followers", "weaker than a follower"
before = sum(map(c.logged, REASONS))
c.open_loop((0.5 if CONTROL else 1.5) * peak)
time.sleep(25)
c.finish(stop=True)
failovers = sum(map(c.logged, REASONS)) - before
verdict(failovers == 0, f"{failovers} shards lost their primaries, as slower or weaker than their followers")
