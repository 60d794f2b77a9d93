"""A call with an unused ID begins, a trim takes a record of its tag, and the replicas are rebuilt one after
another. Its attempt arrives less than 15 s after the trim, so it must succeed. The control rebuilds none.
"""

import shutil
import time

from kit.case import CONTROL, given, in_time, scratch, verdict
from kit.nodes import nodes_from_up
from metalog import Client, Entry, MetalogError, request

c = nodes_from_up(scratch(), "--storage", 3, "--shards", 1, "--engines", 1)
with Client(c.nodes["engine0"]["address"]) as log:
    call = request.append_batch("t", [Entry(b"", "unused")], since=log.call(request.date()))
    log.append("t", b"")
    began = time.monotonic()
    log.trim(log.append("other", b"").seq + 1)
    for name in [] if CONTROL else c.named("storage"):
        c.stop(name)
        shutil.rmtree(f"{c.dir}/{name}")
        c.start(name)
        given(c.healthy(), "the replica wasn't rebuilt")
    try:
        right, saw = True, log.call(call)
    except MetalogError as error:
        right, saw = False, error
in_time(time.monotonic() - began < 14, "the replicas were rebuilt too slowly")
verdict(right, f"after {time.monotonic() - began:.1f} s: {saw}")
