"""A dead node's replicas are rebuilt if the other nodes' shards then fill under 90% of their room. This is
`grown-cluster-never-rebuilds-a-dead-node` with four loops that share each node's disk. Three nodes are about
three quarters full, a fourth is added, and one of the four dies. So three nodes must hold the same log as
before. --control: each node has one loop.
"""

import os
import signal
import time

from kit.callers import send_all
from kit.case import CONTROL, given, option, scratch, sh, until, verdict
from kit.hosts import Local
from metalog import Client, request

folder = scratch() + "/c"
settings = "storage.segment=1MiB", "sequencer.file=1MiB", "sequencer.rebuild_after=3s"
shape = "--storage-loops", option("--loops", 1 if CONTROL else 4), "--shards", 48, "--engines", 1
nodes = option("--nodes", 3)
c = Local(folder, "--storage", nodes, *shape, *(f"--set={it}" for it in settings))
c.must("down")
for n in range(4):
    disk = f"{folder}/storage{n}"
    sh(f"mkdir -p {disk} && mv {disk} {disk}.first && mkdir {disk}")
    sh(f"mount -t tmpfs -o size=200m none {disk} && cp -a {disk}.first/. {disk}")
c.must("up")
log = Client(c.node("engine0")["address"], timeout=60)
for first in range(0, option("--mib", 140) * 64, 64):
    send_all(log, [request.append(f"t{first + i}", os.urandom(16384)) for i in range(64)])


def usage():
    return [(n["replicas"], n["stored_bytes"] >> 20) for n in c.status()["nodes"] if n["role"] == "storage"]


print("replicas and MiB:", usage())
if nodes == 3:
    c.must("member", "add", "storage3", "--role", "storage")
time.sleep(10)
given(until(lambda: c.run("status", "--check")[0] == 0, 30), "the cluster isn't healthy")
print("with four nodes:", usage())
os.kill(c.node("storage0")["pid"], signal.SIGKILL)
is_rebuilt = until(lambda: c.node("storage0")["replicas"] == 0, 30, gap=1)
status = f"{usage()}. {c.must('status').splitlines()[0]}"
removal = c.run("member", "remove", "storage0", timeout=10)[1][-200:]
verdict(is_rebuilt, f"{status} `member remove` says: {removal}")
