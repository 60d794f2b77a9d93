"""No rebuild leaves a node more than 90% full, so one dead node stops no append. Three nodes with a long
retention are 78% full, a fourth is added, and one of the four dies. Then the log grows by a tenth of a node's
room. Right: every append succeeds. --control: the cluster has four nodes from the start.
"""

import os
import signal
import time

from kit.callers import send_all
from kit.case import CONTROL, scratch, until, verdict
from kit.hosts import Local
from metalog import Client, request

settings = "storage.segment=1MiB", "storage.capacity=50MiB", "sequencer.rebuild_after=3s", "retention.age=9h"
shape = "--storage", 4 if CONTROL else 3, "--shards", 12, "--engines", 1
c = Local(scratch() + "/c", *shape, *(f"--set={it}" for it in settings))
log = Client(c.node("engine0")["address"], timeout=60)
for first in range(0, 38 * 64, 64):
    send_all(log, [request.append(f"t{first + i}", os.urandom(16384)) for i in range(64)])
if not CONTROL:
    c.must("member", "add", "storage3", "--role", "storage")
os.kill(c.node("storage0")["pid"], signal.SIGKILL)
until(lambda: c.node("storage0")["replicas"] == 0, 30, gap=1)
stored = [c.node(f"storage{n}")["stored_bytes"] >> 20 for n in (1, 2, 3)]
failed = []
for _ in range(25):
    answers = log.gather([request.append(f"n{i}", bytes(8000), timeout=3) for i in range(24)])
    failed += [it for it in answers if isinstance(it, Exception)]
    time.sleep(0.3)
verdict(not failed, f"the rebuild left {stored} of 50 MiB, and {len(failed)} appends failed: {failed[:1]}")
