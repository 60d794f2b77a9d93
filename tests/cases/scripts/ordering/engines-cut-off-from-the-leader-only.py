"""The engines lose their links to the leading sequencer only. They reach a majority of the sequencers and
all storage nodes. Right: one of them answers a strong read within 20 s. --control cuts them off from a
follower.
"""

from kit.case import CONTROL, until, verdict
from kit.network import Net

with Net(routed=True) as c:
    c.fill("engine0", 5)
    leader = c.leader()
    c.cut(c.of("engine"), [next(n for n in c.of("sequencer") if n != leader) if CONTROL else leader])
    reads = until(lambda: any(c.http(e).get(tag="t/1", timeout=1)[0] == 200 for e in c.of("engine")), 20)
    verdict(
        reads,
        f"{'an' if reads else 'in 20 s no'} engine answered a strong read; an append gives "
        f"{c.append('engine0')[0]}, "
        f"/healthz {c.http('engine0').get('/healthz')[0]}; the leader was {leader} and is {c.leader()}",
    )
