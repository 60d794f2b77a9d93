"""A cluster begins with one sequencer and grows to three. The host of the first sequencer and of an engine
comes back with an old copy of the sequencer's disk, from before the growth, and at first doesn't reach the
other hosts. One old disk of three is within the promises. Right: the engine gives no tail below an
acknowledged number (it may refuse), and when the network is back, the cluster serves, and no node but that
sequencer and its engine has halted. --control takes the copy after the growth.
"""

import os
import shutil
import signal
import time

from kit.case import CONTROL, given, until, verdict
from kit.network import Net

with Net(sequencers=1, routed=True) as c:

    def copy_disk():
        c.send("sequencer0", signal.SIGSTOP)
        shutil.copytree(c.path("sequencer0"), c.path("old"))
        c.send("sequencer0", signal.SIGCONT)

    c.fill("engine1", 10, "a")
    time.sleep(0.5)
    if not CONTROL:
        copy_disk()
    c.add("sequencer1")
    c.add("sequencer2")
    c.fill("engine1", 10, "a")
    if CONTROL:
        copy_disk()
    acknowledged = c.fill("engine1", 10, "a")

    host = ["sequencer0", "engine0"]
    rest = [n for n in c.names if n not in host]
    for name in host:
        c.stop(name)
    given(c.serves_within(["engine1"], 10), "two sequencers of three don't serve")
    c.cut(host, rest)
    shutil.rmtree(c.path("sequencer0"))
    os.rename(c.path("old"), c.path("sequencer0"))
    for name in host:
        c.start(name)
    tails = []

    def stale():
        status, answer = c.http("engine0").get("/v1/tail", timeout=1)
        tails.extend([answer["seq"]] if status == 200 else [])
        return any(tail < acknowledged for tail in tails)

    wrong = until(stale, 4)
    c.heal(host, rest)
    time.sleep(5)
    halted = {n: rc for n, rc in c.ended().items() if n not in host}
    serves = c.serves_within(["engine1"], 5)
    verdict(
        not wrong and not halted and serves,
        f"{acknowledged} was acknowledged; the strong tail at engine0 was "
        f"{tails[-1] if tails else 'refused'}; "
        f"after the healing, other nodes that ended: {halted or 'none'}; the cluster "
        f"{'serves' if serves else 'does not serve'}",
    )
