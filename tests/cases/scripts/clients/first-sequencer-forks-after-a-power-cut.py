"""A cluster begins with one sequencer and grows to three. All nodes are killed, and the first sequencer
comes back with an old copy of its disk, from before the growth. The network is sound. Right: no engine
gives a tail below an acknowledged number, and no node but that sequencer halts. --control takes the copy
after the growth.
"""

import os
import shutil
import signal
import time

from kit.case import CONTROL, verdict
from kit.network import Net

with Net(sequencers=1) as c:

    def copy_disk():
        c.send("sequencer0", signal.SIGSTOP)
        shutil.copytree(c.path("sequencer0"), c.path("old"))
        c.send("sequencer0", signal.SIGCONT)

    c.fill("engine1", 10)
    time.sleep(0.5)
    if not CONTROL:
        copy_disk()
    c.add("sequencer1")
    c.add("sequencer2")
    c.fill("engine1", 10)
    if CONTROL:
        copy_disk()
    acknowledged = c.fill("engine1", 10)

    for name in c.names:
        c.send(name, signal.SIGKILL)
    for name in c.names:
        c.stop(name)
    shutil.rmtree(c.path("sequencer0"))
    os.rename(c.path("old"), c.path("sequencer0"))
    for name in c.names:
        c.start(name)
    tails = set()
    for _ in range(5):
        time.sleep(1)
        tails |= {
            answer["seq"]
            for status, answer in [c.http("engine0").get("/v1/tail", timeout=1)]
            if status == 200
        }
    halted = {n: rc for n, rc in c.ended().items() if n != "sequencer0"}
    verdict(
        all(t >= acknowledged for t in tails) and not halted,
        f"{acknowledged} was acknowledged; strong tails in the next 5 s: {sorted(tails)}; other nodes "
        f"that ended: {halted or 'none'}",
    )
