"""A follower's disk has hung for 10 s under appends. Right: the other follower isn't marked SAFE TO STOP,
or stopping it leaves the cluster serving. --control leaves the disk alone.
"""

import signal
import time

from kit.case import CONTROL, verdict
from kit.network import Net

with Net(own_disks="sequencer") as c:
    c.fill("engine0", 5)
    leader = c.leader()
    hung, other = [n for n in c.of("sequencer") if n != leader]
    if not CONTROL:
        c.freeze(hung)
    for _ in range(50):
        c.fill("engine0", 1)
        time.sleep(0.2)
    check, health = c.cli("status", "--check").returncode, c.http(hung).get("/healthz")[0]
    nodes = {n["name"]: n for n in c.status()["nodes"]}
    saw = f"status --check gave {check}, {hung}'s /healthz {health}, its lag {nodes[hung]['lag']}"
    if not nodes[other]["safe_to_stop"]:
        verdict(True, f"{saw}; {other} isn't marked safe to stop")
    c.stop(other, signal.SIGTERM)
    serves = c.serves_within(["engine0"], 10)
    verdict(
        serves,
        f"{saw}; {other} was SAFE TO STOP, and after its stop the cluster "
        f"{'served' if serves else 'took no append for 10 s'}",
    )
