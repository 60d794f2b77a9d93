"""The engines lose every link but those to the relay and to the leader. Then the relay is cut off from the
leader. The relay, the storage nodes and the other two sequencers all reach each other. Right: appends and
strong reads go on through the relay. --control leaves the relay's link alone.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.network import Net

with Net(routed=True, relays=1) as c:
    c.fill("engine0", 5)
    leader, engines = c.leader(), c.of("engine")
    c.cut(engines, [*(n for n in c.of("sequencer") if n != leader), *c.of("storage")])
    given(c.serves_within(engines, 20) and c.leader() == leader, "the first cut changed something")
    c.cut([] if CONTROL else ["relay0"], [leader])
    time.sleep(3)

    def serves(engine):
        return c.http(engine).get(tag="t/1", timeout=1)[0] == 200 and c.append(engine)[0] in (200, 201)

    works = until(lambda: any(map(serves, engines)), 30)
    verdict(
        works,
        f"{'an' if works else 'in 30 s no'} engine served; the leader was {leader} and is {c.leader()}",
    )
