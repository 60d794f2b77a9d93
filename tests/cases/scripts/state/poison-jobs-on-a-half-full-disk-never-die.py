"""A queue's jobs have filled half of a disk, and all use up their attempts. They must reach the dead letters,
since only acknowledging those gives the room back. In the control the dead letters' tag is held beforehand.
"""

import contextlib
import time

import metalog
from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Local

settings = ["storage.capacity=32MiB", "storage.segment=1MiB", "retention.size=4MiB"]
cluster = Local(scratch() + "/c", "--shards", 1, *(word for each in settings for word in ("--set", each)))
client = metalog.Client(cluster.node("engine0")["address"], timeout=8)
queue = metalog.Queue(client, "jobs", attempts=1)
if CONTROL:
    queue.dead_letters.put("first")
    queue.dead_letters.take(1)[0].ack()
with contextlib.suppress(metalog.MetalogError):
    for _ in range(330):
        queue.put("x" * 60000)
time.sleep(3)
client.trim(client.tail() + 1, wait=True)
jobs = queue.take(20)
given(jobs, "no job was taken")
for job in jobs:
    job.retry()
verdict(until(lambda: queue.dead_letters.take(1), 20), f"{queue.size()}, dead: {queue.dead_letters.size()}")
