"""Each sequencer in turn is restarted with reads that fail during that boot, and the cluster becomes healthy
again before the next. Records are appended. Later all sequencers restart, with no fault. Every record must be
there. In the control no read fails.
"""

import time

from kit.case import CONTROL, given, scratch, verdict
from kit.nodes import failing_reads, injected, nodes_from_up


def case():
    folder = scratch()
    c = nodes_from_up(folder, "--storage", 3, "--shards", 1, "--engines", 1)
    for name in c.named("sequencer"):
        trace = f"{folder}/{name}.trace"
        c.stop(name)
        c.start(name, under=() if CONTROL else failing_reads(c.files(name, "metalog-*"), "1..10", trace))
        time.sleep(1)
        given(c.healthy(), f"{name} didn't come back")
        given(CONTROL or injected(trace), "no read failed")
    ids = [f"i{n}" for n in range(50)]
    for request_id in ids:
        c.put("t", request_id, b"x")
    time.sleep(2)
    given(c.healthy(), "the cluster isn't healthy")

    c.stop()
    c.start()
    healthy, found = c.healthy(15), c.ids("t")
    return healthy and found == ids, (
        f"healthy: {healthy}; read {found and len(found)} of 50 records; halted: {c.halted()}"
    )


verdict(*case())
