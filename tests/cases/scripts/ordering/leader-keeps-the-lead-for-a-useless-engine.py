"""One engine is cut off from the leading sequencer only, and the other from all storage nodes. All nodes but
that sequencer and the second engine reach each other. Right: the first engine takes appends and strong reads
within 30 s. --control kills the second engine instead of cutting it off.
"""

from kit.case import CONTROL, until, verdict
from kit.network import Net

with Net(routed=True) as c:
    c.fill("engine0", 5)
    leader = c.leader()
    c.stop("engine1") if CONTROL else c.cut(["engine1"], c.of("storage"))
    c.cut(["engine0"], [leader])

    def serves(engine):
        return c.http(engine).get(tag="t/1", timeout=1)[0] == 200 and c.append(engine)[0] in (200, 201)

    works = until(lambda: any(map(serves, c.of("engine"))), 30)
    verdict(
        works,
        f"{'an' if works else 'in 30 s no'} engine served; the leader was {leader} and is {c.leader()}",
    )
