"""A fourth storage node is added, so the others pack their segments. One of them is then restarted twice,
and no shard moves. Right: a node "may rewrite its log once" to give back the room of shards that have left
(CHANGELOG.md), so a restart rewrites no segment that can't get smaller. --control: no node is added.
"""

import os

from kit.callers import send_all
from kit.case import CONTROL, given, until, verdict
from kit.disks import Disks
from metalog import Client, request

NODE = "storage0"


def packed():
    names = (os.path.basename(it) for it in c.files(NODE, "segment-*"))
    return {it for it in names if len(it.split("-")[1]) > 12}


def at_rest():
    before = packed()
    return not until(lambda: packed() != before, 4)


with Disks("storage.segment=1MiB", "storage.capacity=100MiB", shards=12) as c:
    log = Client(c.known["engine0"]["address"], timeout=60)
    for first in range(0, 39 * 64, 64):
        send_all(log, [request.append(f"t{first + i}", os.urandom(16000)) for i in range(64)])
    if not CONTROL:
        c.run("member", "add", "storage3", "--role", "storage")
        given(until(lambda: len(packed()) > 30, 60), "too few segments were packed")
    rounds = []
    for _ in range(3):  # The first may finish the work.
        given(until(at_rest, 60), "the packing didn't end")
        before = c.metric(NODE, "log_stored_bytes")
        c.restart(NODE)
        given(until(at_rest, 60), "the packing didn't end")
        freed = before - c.metric(NODE, "log_stored_bytes")
        rounds.append((int(c.metric(NODE, "log_packed_segments_total")), int(freed)))
    verdict(
        all(count == 0 for count, _ in rounds[1:]),
        f"of {c.metric(NODE, 'log_segments'):.0f} segments, each restart (rewrote, freed bytes): {rounds}",
    )
