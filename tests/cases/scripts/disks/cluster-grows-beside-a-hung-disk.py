"""A cluster with one sequencer gets another only once every storage node can record that, or an old disk
could later get their consent to a fork. Right: while one's disk hangs, `member add` changes nothing, and it
ends once the disk answers. In the control no disk hangs.
"""

import time

from kit.case import BIN, CONTROL, given, spawn, verdict
from kit.network import Net

with Net(sequencers=1, own_disks="storage1") as c:
    c.fill("engine0", 5)
    time.sleep(2)
    if not CONTROL:
        c.freeze("storage1")
    c.names.append("sequencer1")
    c.prepare("sequencer1")
    c.write_file()
    c.start("sequencer1")
    adding = spawn(BIN, "member", "add", "sequencer1", "--config", c.file, "--endpoint", c.address("engine0"))
    time.sleep(5)
    grown = any(node["name"] == "sequencer1" for node in c.status()["nodes"])
    c.thaw("storage1")
    given(adding.wait(30) == 0, "member add failed")
    verdict(CONTROL or not grown, f"the cluster had {'grown' if grown else 'not grown'} after 5 s")
