"""A relay is cut off from one follower. Then the engines lose every link but those to the relay and to that
follower. The relay, the storage nodes and the other two sequencers all reach each other. Right: appends and
strong reads go on through the relay. --control cuts the engines off from that follower too.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.network import Net

with Net(routed=True, relays=1) as c:
    c.fill("engine0", 5)
    leader, engines = c.leader(), c.of("engine")
    missed, other = (n for n in c.of("sequencer") if n != leader)
    c.cut(["relay0"], [missed])
    given(c.serves_within(engines, 20) and c.leader() == leader, "the first cut changed something")
    c.cut(engines, [leader, other, *c.of("storage"), *([missed] if CONTROL else [])])
    time.sleep(10)

    def serves(engine):
        return c.http(engine).get(tag="t/1", timeout=1)[0] == 200 and c.append(engine)[0] in (200, 201)

    works = until(lambda: any(map(serves, engines)), 30)
    resigned = "passes the lead on: it hears no engine" in c.log(leader)
    given(works or resigned or c.leader() == leader, "the lead moved for another reason")
    verdict(
        works,
        f"{'an' if works else 'in 30 s no'} engine served; the leader was {leader} and is {c.leader()}",
    )
