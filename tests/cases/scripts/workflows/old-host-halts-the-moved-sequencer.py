"""The only sequencer is moved to another address with a copy of its folder, as docs/operations.md says. Later
its old host boots, and starts it with the old file. docs/monitoring.md: a cluster with one sequencer detects
a second process under that name when it starts. Right: the old one halts, and the real one can be restarted.
--control restarts the storage nodes, with the new file, before the old host boots.
"""

import shutil
import signal
from pathlib import Path

from kit.case import BIN, CONTROL, given, spawn, until, verdict
from kit.network import Net

with Net(sequencers=1) as c:
    c.fill("engine0", 5)
    c.stop("sequencer0", signal.SIGTERM)
    shutil.copytree(c.path("sequencer0"), c.path("old"))
    Path(c.path("old.toml")).write_text(Path(c.file).read_text().replace('dir = "sequencer0"', 'dir = "old"'))
    c.number["sequencer0"] += 50
    c.write_file()
    c.start("sequencer0")
    given(c.serves_within(["engine0"], 20), "it didn't serve after the move")
    given(c.cli("member", "add", "sequencer0").returncode == 0, "member add failed")
    for name in c.of("storage") if CONTROL else []:
        c.stop(name, signal.SIGTERM)
        c.start(name)
        given(until(lambda: c.cli("status", "--check").returncode == 0), f"{name} didn't come back")
    old = spawn(BIN, "node", "--config", c.path("old.toml"), "--name", "sequencer0")
    until(lambda: old.poll() is not None)
    check = c.cli("status", "--check").returncode
    c.stop("sequencer0", signal.SIGTERM)
    c.start("sequencer0")
    served = c.serves_within(["engine0"], 20)
    verdict(
        old.poll() == 3 and served,
        f"the old one's exit status is {old.poll()}, and status --check gave {check}; after the real one's "
        f"restart the cluster served in {served} s, and these ended: {c.ended()}",
    )
