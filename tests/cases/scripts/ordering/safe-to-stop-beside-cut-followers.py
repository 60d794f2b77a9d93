"""A shard's two followers can't reach each other, though both reach its primary. If `status --check` passes
and marks the primary as safe to stop, appends must work after it is stopped. --sequencers cuts the storage
nodes off from the two following sequencers instead, and stops the leader if that is marked safe. The control
cuts nothing.
"""

import signal
import sys
import time

from kit.case import CONTROL, verdict
from kit.network import Net

with Net(routed=True, shards=1) as c:
    time.sleep(2)
    c.fill("engine0", 5)
    if "--sequencers" in sys.argv:
        stopped = c.leader()
        sides = c.of("storage"), [n for n in c.of("sequencer") if n != stopped]
    else:
        stopped = c.status()["shards"][0]["primary"]
        sides = [[n] for n in c.of("storage") if n != stopped]
    if not CONTROL:
        c.cut(*sides)
    for _ in range(15):
        c.fill("engine0", 5)
        time.sleep(1)
    check = c.cli("status", "--check").returncode
    if not next(n for n in c.status()["nodes"] if n["name"] == stopped)["safe_to_stop"]:
        verdict(True, f"{stopped} isn't marked safe to stop")
    c.stop(stopped, signal.SIGTERM)
    served = c.serves_within(c.of("engine"), 20)
    verdict(
        served,
        f"{stopped} was marked safe to stop, and status --check exited with {check}; after its stop the "
        + (f"cluster served in {served} s" if served else "cluster took no append for 20 s"),
    )
