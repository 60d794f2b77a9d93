"""The drill's load runs at 55% of the peak, then at one and a half times the peak for 20 s, and at 55% again.

The backlog is at most 1.5 s of the peak, so the spare 45% should clear it in under 4 s. Right: the 15 s that
begin 5 s after the overload cost under half a late second. The control has no overload.
"""

import time

from kit.case import CONTROL, verdict
from kit.small_drill import Hosts, late_seconds

c = Hosts()
peak = c.peak()
began = c.now()
c.open_loop(0.55 * peak, burst=None if CONTROL else (1.5 * peak, 4, 20))
time.sleep(46)
lines = c.finish(stop=True)
print(
    "late, % by the second:",
    *(round(100 * late_seconds(lines, s, s + 1)) for s in range(int(began), int(began) + 45)),
)
late = late_seconds(lines, began + 30, began + 45)
verdict(late < 0.5, f"{late:.2f} late seconds, from 5 s after the overload, with a peak of {peak:.0f}")
