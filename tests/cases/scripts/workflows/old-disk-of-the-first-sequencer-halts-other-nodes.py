"""A cluster begins with one sequencer and grows to three. The first comes back with an old copy of its
disk, from before the growth, and reaches the storage nodes and engines a few seconds sooner than the other
sequencers. Right: no other node halts, and the cluster serves. --control takes the copy after the growth.
"""

import os
import shutil
import signal
import time

from kit.case import CONTROL, given, verdict
from kit.network import Net

with Net(sequencers=1, routed=True) as c:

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
    c.fill("engine1", 10)

    c.stop("sequencer0")
    given(c.serves_within(["engine1"], 10), "two sequencers of three don't serve")
    c.cut(["sequencer0"], ["sequencer1", "sequencer2"])
    shutil.rmtree(c.path("sequencer0"))
    os.rename(c.path("old"), c.path("sequencer0"))
    c.start("sequencer0")
    time.sleep(4)
    c.heal(["sequencer0"], ["sequencer1", "sequencer2"])
    time.sleep(2)
    halted = {n: rc for n, rc in c.ended().items() if n != "sequencer0"}
    serves = c.serves_within(c.of("engine"), 5)
    verdict(
        not halted and serves,
        f"other nodes that ended: {halted or 'none'}; the cluster {'serves' if serves else 'does not serve'}",
    )
