"""A lost storage node can be replaced by one of its size, however full it was. Here three nodes are 94% full,
and one is lost. As docs/operations.md says for a lost host, the operator adds the new one and then removes
the lost one, and failing that tries `member replace`. --control: `member replace` comes first.
"""

import os
import signal
import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Local
from metalog import Client, request

settings = "storage.segment=1MiB", "storage.capacity=50MiB", "sequencer.rebuild_after=5s"
c = Local(scratch() + "/c", "--shards", 12, "--engines", 1, *(f"--set={it}" for it in settings))
log = Client(c.node("engine0")["address"], timeout=60)
for first in range(0, 47 * 64, 64):
    appended = log.gather([request.append(f"t{first + i}", os.urandom(16384)) for i in range(64)])
    given(not any(isinstance(it, Exception) for it in appended), "an append failed")
given(until(lambda: c.run("status", "--check")[0] == 0, 30), "the cluster isn't healthy")
os.kill(c.node("storage0")["pid"], signal.SIGKILL)
results = []
if not CONTROL:
    c.must("member", "add", "storage3", "--role", "storage")
    time.sleep(15)  # A rebuild copies what it may.
    results.append(c.run("member", "remove", "storage0"))
if CONTROL or results[0][0] != 0:
    results.append(c.run("member", "replace", "storage0", "storage3"))
is_healthy = until(lambda: c.run("status", "--check")[0] == 0, 20, gap=1)
said = [out.splitlines()[-1] for _, out in results]
verdict(is_healthy, f"the commands said {said}, and status says: {c.must('status').splitlines()[0]}")
