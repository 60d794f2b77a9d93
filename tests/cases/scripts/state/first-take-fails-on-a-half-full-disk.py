"""A queue whose jobs have filled half of a disk before its first take can still be drained."""

import contextlib
import time

import metalog
from kit.case import scratch, verdict
from kit.hosts import Local

settings = ["storage.capacity=32MiB", "storage.segment=1MiB", "retention.size=4MiB"]
cluster = Local(scratch() + "/c", "--shards", 1, *(word for each in settings for word in ("--set", each)))
client = metalog.Client(cluster.node("engine0")["address"], timeout=8)
queue = metalog.Queue(client, "jobs")
with contextlib.suppress(metalog.MetalogError):
    for _ in range(330):
        queue.put("x" * 60000)
time.sleep(3)
client.trim(client.tail() + 1, wait=True)
time.sleep(3)
try:
    queue.take(1)[0].ack()
except metalog.MetalogError as error:
    verdict(False, error)
verdict(True, "a job was taken")
