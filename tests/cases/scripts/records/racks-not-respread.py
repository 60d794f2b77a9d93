"""Six storage nodes are given three racks, as docs/operations.md says: change the file, restart, `member
add`. Then no shard may have two replicas in a rack, or `status --check` must fail. The control founds the
cluster with those racks.
"""

import os
import shutil
import signal
import time

from kit.case import CONTROL, scratch, until, verdict
from kit.hosts import Local, nodes_of

root = scratch()
c = Local(root + "/c", "--storage", 6, "--engines", 1, "--shards", 4)
c.must("down")
c.edit(r'domain = "storage(\d)"', lambda m: f'domain = "rack{int(m[1]) // 2}"')
if CONTROL:
    for node in nodes_of(c.file):
        shutil.rmtree(f"{c.dir}/{node['dir']}", ignore_errors=True)
c.must("up")
for i in range(6):
    c.must("member", "add", f"storage{i}")


def crowded():
    status = c.status()
    rack = {n["name"]: n["domain"] for n in status["nodes"]}
    return [s["id"] for s in status["shards"] if len({rack[r] for r in s["replicas"]}) < 3]


if until(lambda: not crowded(), 12):
    verdict(True, "every shard is in three racks")
shards, check = crowded(), c.run("status", "--check")[0]
for name in ("storage0", "storage1"):
    os.kill(c.node(name)["pid"], signal.SIGKILL)
time.sleep(3)
stalled = [s["id"] for s in c.status()["shards"] if s["problem"]]
verdict(
    check != 0,
    f"shards {shards} of 4 keep two replicas in one rack, status --check exits with {check}, and the loss "
    f"of rack0 stops shards {stalled}",
)
