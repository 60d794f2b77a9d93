"""One of three sequencers can't reach the storage nodes, and all the sequencers are restarted 30 times, or
until it leads. Every node is up, and under either other leader all would work. Right: appends and strong
reads work again within 40 s. The control cuts the same links of a leader that has served.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.network import Net

with Net(routed=True) as c:
    sequencers, stores = c.of("sequencer"), c.of("storage")

    def serves():
        return c.append("engine0")[0] in (200, 201) and c.http("engine0").get("/v1/tail", timeout=2)[0] == 200

    def restart_elects(name):
        given(until(serves, 30), "a leader that reaches everyone doesn't serve")
        for sequencer in sequencers:
            c.stop(sequencer)
        for sequencer in sequencers:
            c.start(sequencer)
        return c.leader() == name

    c.fill("engine0", 5)
    faulty = c.leader()
    c.cut([faulty], stores)
    CONTROL or any(restart_elects(faulty) for _ in range(30))
    began = time.monotonic()
    right = until(serves, 40)
    verdict(
        right,
        f"{faulty} is cut off, and after {time.monotonic() - began:.0f} s {c.leader()} leads; "
        f"an append gets {c.append('engine0')}",
    )
