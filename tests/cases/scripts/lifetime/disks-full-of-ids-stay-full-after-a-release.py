"""A disk that trimmed request IDs have filled takes appends again once retention.ids has passed. Here small
records are appended and trimmed until the disks stay full with an empty log. The operator then releases a
held tag, restarts the storage nodes in turn, shortens retention.ids to a second, and keeps trimming. Appends
must work again.
--control: no tag is released.
"""

import signal
import time

from kit.case import CONTROL, given, scratch, sh, until, verdict
from kit.lifetime import attempt
from kit.nodes import nodes_from_up
from metalog import Client, Entry

settings = ["retention.ids=1h", "storage.segment=1MiB", "storage.index_postings=8192"]
flags = [word for setting in settings for word in ("--set", setting)]
c = nodes_from_up(scratch(), "--storage", 3, "--engines", 1, "--shards", 1, *flags, start=False)
for name in c.named("storage"):
    own, aside = f"{c.dir}/{name}", scratch()
    sh(f"mv {own}/* {aside} && mount -t tmpfs -o size=12m tmpfs {own} && mv {aside}/* {own}")
c.start()
given(c.healthy(), "the cluster didn't start")
log = Client([c.nodes["engine0"]["address"]], timeout=30)
tags = [f"account/{i}" for i in range(6)]
for tag in tags:
    log.append(tag, "", hold=True)


def trim_and_append():
    log.trim(log.tail() + 1)
    return attempt(lambda: log.append_batch("events", [Entry("")] * 1000, timeout=1))


def fill():
    end, worked_at = time.monotonic() + 100, time.monotonic()
    while time.monotonic() < worked_at + 3:
        given(time.monotonic() < end, "the disks didn't fill")
        if not isinstance(trim_and_append(), str):
            worked_at = time.monotonic()
    print(f"full after {log.tail()} records", flush=True)


for tag in tags:  # A restart may make a little room.
    fill()
    if not CONTROL:
        log.release(tag)
    for name in c.named("storage"):
        c.stop(name, how=signal.SIGTERM)
        c.start(name)
        time.sleep(1.5)
    if isinstance(trim_and_append(), str):
        break
else:
    given(False, "each restart made room")
given(until(lambda: "disk full" in c.cli("status")[1]), "no disk is full")
c.stop(*c.named("sequencer"))
c.flags = ("--set", "retention.ids=1s")
c.start(*c.named("sequencer"))
worked = until(lambda: not isinstance(trim_and_append(), str), 40)
verdict(
    worked,
    f"{'appends work' if worked else 'appends fail 40 s after the window'}: {c.cli('status')[1][:330]}",
)
