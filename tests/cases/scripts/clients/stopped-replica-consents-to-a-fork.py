"""A cluster begins with one sequencer, and grows to three while storage1 is stopped. After a power cut, the
host of sequencer0 and storage0 comes back with disks from before the growth, and it and storage1 start first.
That is one old replica and one old sequencer of three, so no number may be given out twice, and no tail may
go back. If the growth waits for storage1, that is started, and stopped again after it. In the control
storage1 is stopped only after the growth.
"""

import os
import shutil
import signal
import threading
import time

from kit.case import CONTROL, verdict
from kit.network import Net

OLD = ("sequencer0", "storage0")

with Net(sequencers=1) as c:
    c.fill("engine1", 10)
    time.sleep(1.5)
    if not CONTROL:
        c.stop("storage1")
    time.sleep(1)
    for name in ("storage0", "sequencer0"):
        c.send(name, signal.SIGSTOP)
        shutil.copytree(c.path(name), c.path(name + ".old"))
        c.send(name, signal.SIGCONT)
    if_it_waits = threading.Timer(8, lambda: CONTROL or c.start("storage1"))
    if_it_waits.start()
    c.add("sequencer1")
    c.add("sequencer2")
    if_it_waits.cancel()
    c.stop("storage1")
    acknowledged = c.fill("engine1", 20)
    time.sleep(1.5)

    for name in c.names:
        c.stop(name)
    for name in OLD:
        shutil.rmtree(c.path(name))
        os.rename(c.path(name + ".old"), c.path(name))
    for name in (*OLD, "storage1", "engine0"):
        c.start(name)
    time.sleep(3)
    engine = c.http("engine0")
    tail = engine.get("/v1/tail", timeout=2)
    made = engine.append("t", "new", b"x", timeout=2)
    for name in set(c.names) - {*OLD, "storage1", "engine0"}:
        c.start(name)
    time.sleep(5)
    verdict(
        all(status not in (200, 201) or answer["seq"] >= acknowledged for status, answer in (tail, made)),
        f"{acknowledged} was acknowledged; then the tail was {tail}, and an append got {made}; "
        f"once all were started, these ended: {c.ended()}",
    )
