"""A cluster's only relay loses its links to the storage nodes, and still reaches the sequencers and
engines. The engines reach every node. Right: they serve again within 20 s, as they do when the relay is
gone. --control cuts the relay off from all nodes.
"""

import time

from kit.case import CONTROL, verdict
from kit.network import Net

with Net(routed=True, relays=1) as c:
    time.sleep(2)
    for engine in c.of("engine"):
        c.fill(engine, 5)
    c.cut(["relay0"], [n for n in c.names if n != "relay0"] if CONTROL else c.of("storage"))
    serves = c.serves_within(c.of("engine"), 20)
    verdict(
        serves,
        f"served after {serves} s"
        if serves
        else f"no engine took an append for 20 s; a read by tag gives "
        f"{c.http('engine0').get(tag='t/1', timeout=2)[0]}; /healthz gives "
        f"{c.http('engine0').get('/healthz')[0]} on the engine "
        f"and {c.http('relay0').get('/healthz')[0]} on the relay",
    )
