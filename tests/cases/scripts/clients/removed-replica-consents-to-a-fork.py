"""A cluster with one sequencer loses storage1's host. It is replaced by storage3, as `member add` of a
sequencer asks ("or to be removed"), and the cluster grows to three sequencers. After a power cut,
the host of sequencer0 and storage0 comes back with disks from before that, and storage1's repaired host boots
with the file that it had. That is one old replica and one old sequencer of three, so no number may be given
out twice, and no tail may go back. In the control storage1 stays off. With --old-file, sequencer0's file is
as old as its disk.
"""

import os
import shutil
import signal
import sys
import time

from kit.case import BIN, CONTROL, must_run, verdict
from kit.network import Net

OLD = ("sequencer0", "storage0")

with Net(sequencers=1) as c:
    c.fill("engine1", 10)
    time.sleep(1.5)
    c.stop("storage1")
    old_file = shutil.copy(c.file, c.path("old.toml"))
    time.sleep(1)
    for name in OLD:
        c.send(name, signal.SIGSTOP)
    for name in OLD:
        shutil.copytree(c.path(name), c.path(name + ".old"))
    for name in OLD:
        c.send(name, signal.SIGCONT)
    c.names.append("storage3")
    c.prepare("storage3")
    c.write_file()
    c.start("storage3")
    must_run(
        BIN,
        "member",
        "replace",
        "storage1",
        "storage3",
        "--config",
        c.file,
        "--endpoint",
        c.address("engine1"),
    )
    c.names.remove("storage1")
    c.add("sequencer1")
    c.add("sequencer2")
    acknowledged = c.fill("engine1", 20)
    time.sleep(1.5)

    for name in c.names:
        c.stop(name)
    for name in OLD:
        shutil.rmtree(c.path(name))
        os.rename(c.path(name + ".old"), c.path(name))
    for name in (*OLD, "engine0"):
        c.start(name, "--config", old_file if "--old-file" in sys.argv else c.file, "--name", name)
    if not CONTROL:
        c.start("storage1", "--config", old_file, "--name", "storage1")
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
