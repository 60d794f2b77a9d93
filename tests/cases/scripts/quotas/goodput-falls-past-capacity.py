"""Two equal clusters run side by side, so that the machine's noise meets both. Both are offered one and a
half times their peak for 25 s. One's functions are limited, so it sheds the excess at once and shows the
capacity. The other's scale out as the drill's do. Right: it ends 90% as many steps. The control limits both.
"""

import time

from kit.case import CONTROL, verdict
from kit.small_drill import LIMITED, Hosts, mean_rate, together

free, limited = clusters = Hosts(), Hosts(twin=1)
peak = max(together(lambda c: c.peak(warmup=4), clusters))
free.open_loop(1.5 * peak, *(LIMITED if CONTROL else []))
limited.open_loop(1.5 * peak, *LIMITED)
begins = [c.now() + 6 for c in clusters]
time.sleep(25)
lines = together(lambda c: c.finish(stop=True), clusters)
goodput, capacity = (mean_rate(own, begin, begin + 18) for own, begin in zip(lines, begins, strict=False))
verdict(
    goodput >= 0.9 * capacity,
    f"{goodput:.0f} steps a second ended, and {capacity:.0f} beside it, after a peak of {peak:.0f}",
)
