"""A cluster grows from one sequencer to three while all its storage nodes are up. Then storage1 is replaced,
alive, and emptied as the README advises: "Empty a removed node's folder before its host rejoins the network".
After a power cut the host of sequencer0 and storage0 comes back as it was before the growth, and storage1's
host boots. No number may be given out twice, and no tail may go back. In the control it isn't emptied.
"""

import os
import shutil
import signal
import time

from kit.case import BIN, CONTROL, must_run, verdict
from kit.network import Net

OLD = ("sequencer0", "storage0")

with Net(sequencers=1) as c:
    c.fill("engine1", 10)
    time.sleep(1.5)
    old_file = shutil.copy(c.file, c.path("old.toml"))
    for name in OLD:
        c.send(name, signal.SIGSTOP)
    for name in OLD:
        shutil.copytree(c.path(name), c.path(name + ".old"))
    for name in OLD:
        c.send(name, signal.SIGCONT)
    c.add("sequencer1")
    c.add("sequencer2")
    c.names.append("storage3")
    c.prepare("storage3")
    c.write_file()
    c.start("storage3")
    words = ("member", "replace", "storage1", "storage3", "--config", c.file)
    must_run(BIN, *words, "--endpoint", c.address("engine1"))
    c.stop("storage1", signal.SIGTERM)
    c.names.remove("storage1")
    c.write_file()
    if not CONTROL:
        shutil.rmtree(c.path("storage1"))
    acknowledged = c.fill("engine1", 20)
    time.sleep(1.5)

    for name in c.names:
        c.stop(name)
    for name in OLD:
        shutil.rmtree(c.path(name))
        os.rename(c.path(name + ".old"), c.path(name))
    for name in (*OLD, "engine0", "storage1"):
        c.start(name, "--config", old_file, "--name", name)
    time.sleep(3)
    engine = c.http("engine0")
    tail = engine.get("/v1/tail", timeout=2)
    made = engine.append("t", "new", b"x", timeout=2)
    for name in set(c.names) - {*OLD, "engine0"}:
        c.start(name)
    time.sleep(5)
    verdict(
        all(status not in (200, 201) or answer["seq"] >= acknowledged for status, answer in (tail, made)),
        f"{acknowledged} was acknowledged; then the tail was {tail}, and an append got {made}; "
        f"once all were started, these ended: {c.ended()}",
    )
