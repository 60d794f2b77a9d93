"""A cluster with one sequencer has its dead storage1 replaced, as docs/operations.md says, which doesn't
say to take it out of the file. It grows to three sequencers, and all hosts get the newest file. After a power
cut sequencer0 and storage0 come back with old disks and that newest file, and storage1's host boots. No
number may be given out twice, and no tail may go back. In the control the file no longer lists storage1.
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
    if CONTROL:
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
        c.start(name, "--config", c.file, "--name", name)
    c.start("storage1", "--config", old_file, "--name", "storage1")
    time.sleep(3)
    engine = c.http("engine0")
    tail = engine.get("/v1/tail", timeout=2)
    made = engine.append("t", "new", b"x", timeout=2)
    for name in set(c.names) - {*OLD, "engine0", "storage1"}:
        c.start(name)
    time.sleep(5)
    verdict(
        all(status not in (200, 201) or answer["seq"] >= acknowledged for status, answer in (tail, made)),
        f"{acknowledged} was acknowledged; then the tail was {tail}, and an append got {made}; "
        f"once all were started, these ended: {c.ended()}",
    )
