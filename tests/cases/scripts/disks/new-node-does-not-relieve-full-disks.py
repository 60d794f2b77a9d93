"""All three storage nodes are full. Right: appends resume by themselves once a storage node is added, and
takes its share of the replicas. The control trims instead.
"""

import os

from kit.case import CONTROL, given, scratch, verdict
from kit.hosts import Local, append
from kit.local import Engine

root = scratch()
c = Local(root + "/c", "--engines", 1, "--set", "storage.capacity=48MiB", "--set", "storage.segment=2MiB")
engine, n, refused = Engine(c.url(), timeout=12), 0, 0
while refused < 3:
    n += 1
    status, reply = engine.append(f"t{n}", f"t{n}", os.urandom(100_000))
    refused += status != 201
    given(n < 2000, "the disks never filled")
given("disk_full" in str(reply), f"not full: {status} {reply}")
if CONTROL:
    c.must("trim", "--before", c.status()["tail"])
else:
    print("member add:", *c.run("member", "add", "storage3", "--role", "storage", timeout=30))
acked = append(c.url(), "after", 20, size=100_000, seconds=25)
nodes = {
    n["name"]: (n["replicas"], n["stored_bytes"] >> 20, n["disk_full"])
    for n in c.status()["nodes"]
    if n["role"] == "storage"
}
verdict(
    len(acked) == 20, f"{len(acked)} of 20 appends succeeded in 25 s; (replicas, MiB, full) by node: {nodes}"
)
