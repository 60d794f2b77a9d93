"""A cluster's only sequencer is stopped cleanly and started, and one read of its newest metalog file fails
with EIO. No byte on its disk is changed. It may refuse to serve. But once all nodes are started again with
no fault, every acknowledged record must be there. `--control` fails no read. `--sequencers 3` fails one
read on each of three.
"""

import os
import re
import signal
import time

from kit.case import CONTROL, given, option, scratch, until, verdict
from kit.nodes import failing_reads, injected, nodes_from_up


def case(root):
    c = nodes_from_up(
        root + "/c", "--sequencers", option("--sequencers", 1), "--storage", 3, "--shards", 2, "--engines", 1
    )
    sequencers, engine, wanted = c.named("sequencer"), c.engine(), [f"pay{i}" for i in range(200)]
    for name in wanted:
        c.put("account", name, b"payment", engine)
    time.sleep(2)
    c.stop(*sequencers, how=signal.SIGTERM)

    for name in sequencers:
        newest = max(c.files(name, "metalog-[01]"), key=os.path.getmtime)
        c.start(name, under=[] if CONTROL else failing_reads([newest], 1, f"{root}/{name}.trace"))
    time.sleep(5)
    c.stop()
    failed = [injected(f"{root}/{name}.trace") for name in sequencers]
    given(CONTROL or all(failed), f"failed reads: {failed}")
    said = c.log(sequencers[0])

    c.start()
    found = until(lambda: c.ids("account"), 15)
    if found == wanted:
        return True, f"after {failed} failed reads, all 200 records are there"
    print(said[-700:])
    tails = [
        re.findall(rb"(?m)^metalog_sequencer_tail\S* (\d+)", c.engine(name).get("/metrics")[1] or b"")
        for name in sequencers
    ]
    return (
        False,
        f"after {failed} failed reads and a restart of all with no fault, the 200 records read as "
        f"{found and len(found)}; the sequencers' tails are {tails}; halted: {c.halted()}",
    )


verdict(*case(scratch()))
