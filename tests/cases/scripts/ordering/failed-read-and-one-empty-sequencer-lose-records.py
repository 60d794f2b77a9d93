"""One sequencer is stopped, and records are acknowledged by the other two. All are then started again: one of
the two with an empty disk, and the other with reads that fail during that boot only. Only a minority lost a
disk, so every record must be there. In the control no read fails.
"""

import shutil
import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.nodes import failing_reads, injected, nodes_from_up


def case():
    folder = scratch()
    c = nodes_from_up(folder, "--storage", 3, "--shards", 1, "--engines", 1)
    c.stop("sequencer2")
    ids = [f"i{n}" for n in range(50)]
    for request_id in ids:
        c.put("t", request_id, b"x")
    time.sleep(2)
    c.stop()

    shutil.rmtree(f"{folder}/sequencer1")
    trace = folder + "/trace"
    fault = failing_reads(c.files("sequencer0", "metalog-*"), "1..10", trace)
    c.start("sequencer0", under=() if CONTROL else fault)
    given(CONTROL or until(lambda: injected(trace)), "no read failed")
    c.start(*[name for name in c.nodes if name != "sequencer0"])
    time.sleep(4)

    c.stop()
    c.start()
    healthy, found = c.healthy(15), c.ids("t")
    return healthy and found == ids, (
        f"after another restart, with no fault: healthy: {healthy}; read {found and len(found)} of 50 "
        f"records; halted: {c.halted()}"
    )


verdict(*case())
