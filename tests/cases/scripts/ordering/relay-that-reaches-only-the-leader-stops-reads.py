"""A cluster's only relay loses its links to the two following sequencers, and keeps the one to the leader.
The engines reach every node. Right: they answer strong reads again within 20 s, as they do when the relay
is gone. --control cuts the relay off from all three sequencers.
"""

import time

from kit.case import CONTROL, until, verdict
from kit.network import Net

with Net(routed=True, relays=1) as c:
    time.sleep(2)
    for engine in c.of("engine"):
        c.fill(engine, 5)
    leader = c.leader()
    c.cut(["relay0"], [n for n in c.of("sequencer") if CONTROL or n != leader])
    reads = until(lambda: any(c.http(e).get(tag="t/1", timeout=1)[0] == 200 for e in c.of("engine")), 20)
    verdict(
        reads,
        f"{'an' if reads else 'in 20 s no'} engine answered a strong read; an append gives "
        f"{c.append('engine0')[0]}; /healthz gives "
        f"{c.http('engine0').get('/healthz')[0]} on the engine and {c.http('relay0').get('/healthz')[0]} "
        f"on the relay",
    )
