"""Two of three hosts are frozen, so the backup is restored onto the third and two new ones, and records are
acknowledged there. Then the two wake, while the restored cluster is being restarted. Nodes may halt, but
once the old hosts are stopped, the restored cluster must serve all that it acknowledged. The control never
wakes them.
"""

import re
import signal
import time

from kit.case import BIN, CONTROL, given, must_run, scratch, until, verdict
from kit.hosts import Hosts, append, ids
from kit.local import Engine

root = scratch()
A, B, C, D, E = (f"127.0.0.{i}" for i in (1, 2, 3, 4, 5))
flags = [
    "--shards",
    2,
    "--set",
    "sequencer.snapshot_every=100",
]  # Stands in for 50,000 entries since the backup.
old = Hosts(root + "/old", [A, B, C], *flags)
old.start()
given(old.healthy() and len(append(old.url(), "before", 10)) == 10, "the old cluster doesn't serve")
must_run(BIN, "backup", root + "/backup", "--insecure", "--config", old.file)
for _ in range(3):  # The old cluster lives on, with a few restarts of its leader.
    leader = next(n["name"] for n in old.status()["nodes"] if n["leader"])
    old.stop(leader, number=signal.SIGTERM)
    old.start(leader)
    given(old.healthy(), "a restart failed")
given(len(append(old.url(), "lost", 600, seconds=40)) == 600, "appends failed")
old.send(signal.SIGSTOP, *old.on(B, C))
old.stop(*old.on(A))

new = Hosts(root + "/new", [A, D, E], *flags, like=old)
new.restore(root + "/backup")
new.start()
given(new.healthy(), f"the restored cluster doesn't serve: {new.halted()}")
acked = append(new.url(), "new", 20)
given(len(acked) == 20, "appends to the restored cluster failed")
tail = new.status()["tail"]
new.stop()
if not CONTROL:
    old.send(signal.SIGCONT, *old.on(B, C))
new.start(*new.on(A))  # One host is up a little before the others.
time.sleep(5)
print("halted in the restored cluster:", new.halted(), "\nhalted on the old hosts:", old.halted())
old.stop()
new.stop()
new.start()
found = until(lambda: ids(new.url()), 15)
if found is None:
    tails = {
        name: re.findall(
            rb"(?m)^metalog_sequencer_tail.* (\d+)", Engine(new.url(name)).get("/metrics")[1] or b""
        )
        for name in new.nodes
        if "sequencer" in name
    }
    print(new.halted())
    verdict(
        False,
        f"with the old hosts stopped again, the restored cluster can't be read. Its tail was {tail}, and "
        f"its sequencers now have {tails}; {sorted(new.halted())} halted",
    )
missing = [i for i in acked if i not in found]
verdict(
    not missing,
    f"{len(missing)} of {len(acked)} acknowledged records are missing, and "
    f"{sum(i.startswith('lost') for i in found)} of the old history are back",
)
