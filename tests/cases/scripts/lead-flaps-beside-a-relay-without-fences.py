"""A relay is cut off from both followers. Then the engines are cut off from the leader and from storage.
No leader can give them strong reads. Right: the lead settles, so that appends go on through the relay.
--control leaves the relay its links.
"""

import time

from kit.case import CONTROL, verdict
from kit.network import Net

with Net(routed=True, relays=1) as c:
    c.fill("engine0", 5)
    leader = c.leader()
    if not CONTROL:
        c.cut(["relay0"], [n for n in c.of("sequencer") if n != leader])
    time.sleep(5)
    c.cut(c.of("engine"), c.of("storage"))
    c.cut(c.of("engine"), [leader])

    def term_after(seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            c.http("engine0").get(tag="t/1", timeout=1)
            time.sleep(0.03)
        return max(c.metric(n, "sequencer_term") or 0 for n in c.of("sequencer"))

    first = term_after(8)
    elections = term_after(12) - first
    verdict(elections < 2, f"{elections:.0f} elections in 12 s")
