"""Two links are cut: from the leading sequencer to storage0, and from storage1 to storage2. All nodes but
that sequencer and storage2 reach each other. Right: the cluster takes appends within 30 s. --control kills
those two nodes instead.
"""

import time

from kit.case import CONTROL, verdict
from kit.network import Net

with Net(routed=True) as c:
    c.fill("engine0", 5)
    leader = c.leader()
    if CONTROL:
        c.stop(leader)
        c.stop("storage2")
    else:
        c.cut([leader], ["storage0"])
        time.sleep(2)
        c.cut(["storage1"], ["storage2"])
    took = c.serves_within(c.of("engine"), 30)
    verdict(
        took,
        f"{f'appends work after {took} s' if took else 'no appends for 30 s'}; "
        f"the leader was {leader} and is {c.leader()}",
    )
