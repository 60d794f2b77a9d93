"""The storage nodes are stopped cleanly and started, and on each, five reads in a row of its newest segment
fail with EIO, which takes a few milliseconds. No byte on any disk is changed. They may refuse to serve. But
once they are started again with no fault, every acknowledged record must be there. `--control` fails no
read. `--storage 1` runs it with f = 0. `--reads A..B` picks the reads that fail.
"""

import os
import signal
import time
from pathlib import Path

from kit.case import CONTROL, given, option, scratch, until, verdict
from kit.nodes import failing_reads, injected, nodes_from_up


def case(root):
    count = option("--storage", 3)
    c = nodes_from_up(root + "/c", "--storage", count, "--f", int(count > 1), "--shards", 1, "--engines", 1)
    stores, engine, wanted = c.named("storage"), c.engine(), [f"pay{i}" for i in range(200)]
    for name in wanted:
        c.put("account", name, b"PAYMENT-" + name.encode() + os.urandom(16 << 10), engine)
    given(c.healthy(), "not healthy")
    c.stop(*stores, how=signal.SIGTERM)

    for name in stores:
        segments = [p for p in c.files(name, "segment-*") if b"PAYMENT-pay199" in Path(p).read_bytes()]
        given(len(segments) == 1, f"the records are in {segments}")
        c.start(
            name,
            under=[]
            if CONTROL
            else failing_reads(segments, option("--reads", "1..5"), f"{root}/{name}.trace"),
        )
    time.sleep(5)
    c.stop(*stores, how=signal.SIGTERM)
    failed = [injected(f"{root}/{name}.trace") for name in stores]
    given(CONTROL or all(failed), f"failed reads: {failed}")

    c.start(*stores)
    found = until(lambda: c.ids("account"), 20)
    if found == wanted:
        return True, f"after {failed} failed reads, all 200 records are there"
    print(c.cli("status")[1], c.log(stores[0])[-700:], sep="\n")
    return False, (
        f"after {failed} failed reads and a restart with no fault, the 200 records read as "
        f"{found and len(found)}; "
        f"the first is in the files of {c.nodes_with(b'PAYMENT-pay0')}, and the last in those of "
        f"{c.nodes_with(b'PAYMENT-pay199')}"
    )


verdict(*case(scratch()))
