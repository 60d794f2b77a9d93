"""Three equal hosts are offered one and a half times their peak for 25 s, evenly. No node has a fault.

Right: no shard fails over. The control offers half of the peak.
"""

import time

from kit.case import CONTROL, verdict
from kit.small_drill import Hosts

c = Hosts()
peak = c.peak(warmup=4)
before = c.logged("is slower than its followers")
c.open_loop((0.5 if CONTROL else 1.5) * peak)
time.sleep(25)
c.finish(stop=True)
failovers = c.logged("is slower than its followers") - before
verdict(
    failovers == 0, f'{failovers} shards failed over, as their primaries were "slower than their followers"'
)
