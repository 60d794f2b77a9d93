"""A dead node's replicas are rebuilt if the other nodes' shards then fill less than 90% of their room. Here
three nodes are 78% full, a fourth is added, and one of the four dies. So three nodes must hold the same log
as before. --control: the cluster has four nodes from the start.
"""

import os
import signal

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Local
from metalog import Client, request

settings = "storage.segment=1MiB", "storage.capacity=50MiB", "sequencer.rebuild_after=5s"
shape = "--storage", 4 if CONTROL else 3, "--shards", 12, "--engines", 1
c = Local(scratch() + "/c", *shape, *(f"--set={it}" for it in settings))
log = Client(c.node("engine0")["address"], timeout=60)
for first in range(0, 39 * 64, 64):
    appended = log.gather([request.append(f"t{first + i}", os.urandom(16384)) for i in range(64)])
    given(not any(isinstance(it, Exception) for it in appended), "an append failed")
if not CONTROL:
    c.must("member", "add", "storage3", "--role", "storage")
given(until(lambda: c.run("status", "--check")[0] == 0, 30), "the cluster isn't healthy")
os.kill(c.node("storage0")["pid"], signal.SIGKILL)
is_rebuilt = until(lambda: c.node("storage0")["replicas"] == 0, 60, gap=1)
status = c.must("status").splitlines()[0]
removal = c.run("member", "remove", "storage0")[1].splitlines()[-1]
verdict(is_rebuilt, f"status says: {status} `member remove` says: {removal}")
