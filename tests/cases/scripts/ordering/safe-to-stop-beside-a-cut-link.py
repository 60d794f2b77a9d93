"""The two following sequencers can't reach each other, though both reach the leader. If `status` marks the
leader as safe to stop, appends must work after it is stopped. The control cuts nothing. Needs root: each
sequencer runs as a user of its own, so that routing rules can tell them apart.
"""

import os
import shutil
import signal
import time

from kit.case import BIN, CONTROL, given, must_run, needs, scratch, until, verdict
from kit.hosts import Hosts, append

root = scratch()
needs(os.geteuid() == 0, "root")
hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
c = Hosts(
    root + "/c",
    [h + " sequencer" for h in hosts] + ["127.0.0.1 storage=3 engine", "127.0.0.5 storage"],
    "--shards",
    2,
    "--set",
    "cluster.local_transport=tcp",
)
binary = shutil.copy(BIN, root)
os.chmod(root, 0o755)
for i in range(3):
    os.makedirs(c.nodes[f"sequencer{i}"]["dir"])
    os.chown(c.nodes[f"sequencer{i}"]["dir"], 61000 + i, -1)
    os.chmod(c.file, 0o644)
    c.start(f"sequencer{i}", user=61000 + i, binary=binary)
c.start(*[name for name in c.nodes if not name.startswith("sequencer")])
given(c.healthy() and append(c.url(), "r", 5), "the cluster doesn't serve")
leader = next(n["name"] for n in c.status()["nodes"] if n["leader"])
a, b = (i for i in range(3) if f"sequencer{i}" != leader)
if not CONTROL:
    must_run("ip", "rule", "add", "pref", 100, "lookup", "local")
    must_run("ip", "rule", "del", "pref", 0)
    for one, other in ((a, b), (b, a)):
        must_run(
            "ip",
            "rule",
            "add",
            "pref",
            10,
            "uidrange",
            f"{61000 + one}-{61000 + one}",
            "to",
            hosts[other],
            "prohibit",
        )
        must_run(
            "ip",
            "rule",
            "add",
            "pref",
            10,
            "uidrange",
            f"{61000 + one}-{61000 + one}",
            "from",
            hosts[other],
            "prohibit",
        )
    # Each is restarted in turn, so that no connection from before the cut is left.
    for i in (a, b):
        c.stop(f"sequencer{i}", number=signal.SIGTERM)
        c.start(f"sequencer{i}", user=61000 + i, binary=binary)
        until(lambda: all(n["up"] and not n["learner"] for n in c.status()["nodes"]), 10)
        time.sleep(1)
time.sleep(6)
check = c.cli("status", "--check")[0]
node = next(n for n in c.status()["nodes"] if n["name"] == leader)
if not node["safe_to_stop"]:
    verdict(True, "the leader isn't marked safe to stop")
c.stop(leader, number=signal.SIGTERM)
acked = append(c.url(), "after", 10, seconds=15)
verdict(
    len(acked) == 10,
    f"{leader} was marked safe to stop, and status --check exited with {check}; after its stop "
    f"{len(acked)} of 10 appends succeeded in 15 s",
)
