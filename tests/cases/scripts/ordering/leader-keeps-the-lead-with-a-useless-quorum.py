"""One sequencer of three is faulty: the leader's disk hangs, and it loses its link to one follower. The two
others are sound and reach each other and every other node. Right: they take over, and appends are
acknowledged within 20 s. --control cuts the link but leaves the disk alone.
"""

from kit.case import CONTROL, verdict
from kit.network import Net

with Net(routed=True, own_disks="sequencer") as c:
    c.fill("engine0", 5)
    leader = c.leader()
    follower = next(n for n in c.of("sequencer") if n != leader)
    if not CONTROL:
        c.freeze(leader)
    c.cut([leader], [follower])
    serves = c.serves_within(["engine0"], 20)
    verdict(
        serves,
        f"served after {serves} s"
        if serves
        else f"no append for 20 s; the leader was {leader} and is {c.leader()}, "
        f"its /healthz gives {c.http(leader).get('/healthz')[0]}",
    )
