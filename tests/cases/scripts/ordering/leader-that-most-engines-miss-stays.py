"""The leading sequencer loses its links to three of four engines. Those reach the other two sequencers and
all storage nodes, so under either other leader every node would work. Right: they take appends and strong
reads again within 30 s. The control cuts the leader off from all four.
"""

from kit.case import CONTROL, until, verdict
from kit.network import Net

with Net(routed=True, engines=4) as c:
    c.fill("engine0", 5)
    leader, engines = c.leader(), c.of("engine")[:3]
    c.cut([leader], c.of("engine") if CONTROL else engines)

    def serves(engine):
        return c.append(engine)[0] in (200, 201) and c.http(engine).get("/v1/tail", timeout=2)[0] == 200

    right = until(lambda: all(map(serves, engines)), 30)
    verdict(right, f"{leader} led, and now {c.leader()} does; an append gets {c.append('engine0')}")
