"""Every sequencer loses its newest entries. There are twelve storage nodes, of which three are no witnesses.
Right: every strong read of a tag has its acknowledged records, as also once the newest folders are back.
--control: there are nine storage nodes.
"""

import os
import shutil
import signal
import time

from kit.callers import send_all
from kit.case import CONTROL, finish
from kit.core_log import client_of, cluster
from metalog import request

TAGS = [f"order/{n}" for n in range(32)]
c, log = cluster("storage.segment=1MiB", "sequencer.file=1MiB", storage=9 if CONTROL else 12, shards=4)
sequencers = c.named("sequencer")


def swap_folders(away, back):
    c.stop()
    for name in sequencers:
        os.rename(f"{c.dir}/{name}", f"{c.dir}/{name}.{away}")
        os.rename(f"{c.dir}/{name}.{back}", f"{c.dir}/{name}")
    c.start()


def lengths():
    pages = client_of(c, timeout=5).gather([request.read(tag) for tag in TAGS])
    return [None if isinstance(page, Exception) else len(page.records) for page in pages]


send_all(log, [request.append(tag, "first") for tag in TAGS])
time.sleep(2.5)
log.append("other", "")  # The anchors are saved now, and not again for a second.
time.sleep(0.1)
c.send(signal.SIGSTOP, *sequencers)
for name in sequencers:
    shutil.copytree(f"{c.dir}/{name}", f"{c.dir}/{name}.old")
c.send(signal.SIGCONT, *sequencers)
send_all(log, [request.append(tag, "last") for tag in TAGS])
swap_folders("newest", "old")
c.healthy(20)
lacking = len(TAGS) - lengths().count(2)
swap_folders("old", "newest")
c.healthy(20)
whole = lengths().count(2)
finish(
    [
        ("with the old folders", not lacking, f"{lacking} strong reads fail or lack a record"),
        ("with the newest", whole == len(TAGS), f"{whole} tags are whole, and these halted: {c.halted()}"),
    ]
)
