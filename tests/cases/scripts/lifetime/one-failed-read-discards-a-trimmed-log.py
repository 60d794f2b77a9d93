"""The log has been trimmed once. The storage nodes are stopped cleanly and started, and on each one read,
that of `index.manifest`, fails with EIO, as when shared storage has a hiccup. No byte on any disk is
changed. They may refuse to serve. But once they are started again with no fault, every acknowledged record
that was kept or held must be there. `--control` fails no read. `--storage 1` runs it with f = 0, where it
takes one failed read in all.
"""

import os
import re
import signal
import time

from kit.case import CONTROL, given, option, scratch, until, verdict
from kit.nodes import failing_reads, injected, nodes_from_up


def case(root):
    count = option("--storage", 3)
    c = nodes_from_up(
        root + "/c",
        "--storage",
        count,
        "--f",
        int(count > 1),
        "--shards",
        1,
        "--engines",
        1,
        "--set",
        "storage.segment=1MiB",
    )
    stores, engine = c.named("storage"), c.engine()
    c.put("workflow", "held", b"a held record", hold="true")
    for i in range(100):
        before = c.put("old", f"old{i}", os.urandom(64 << 10), engine)
    wanted = [f"kept{i}" for i in range(200)]
    for name in wanted:
        tail = c.put("account", name, b"PAYMENT-" + name.encode() + os.urandom(16 << 10), engine)

    def stored(name):
        return float(
            re.search(rb"(?m)^metalog_log_stored_bytes\S* (\S+)", c.engine(name).get("/metrics")[1])[1]
        )

    first = stored(stores[0])
    given(engine.call("POST", "/v1/trim", before=before + 1, upto=tail)[0] == 200, "the trim failed")
    given(
        until(lambda: all(stored(name) < first - (2 << 20) for name in stores), 40), "the trim freed nothing"
    )
    time.sleep(1)
    c.stop(*stores, how=signal.SIGTERM)

    for name in stores:
        c.start(
            name,
            under=[]
            if CONTROL
            else failing_reads(c.files(name, "index.manifest"), 1, f"{root}/{name}.trace"),
        )
    time.sleep(5)
    c.stop(*stores, how=signal.SIGTERM)
    failed = [injected(f"{root}/{name}.trace") for name in stores]
    given(CONTROL or all(failed), f"failed reads: {failed}")

    c.start(*stores)
    found = until(lambda: c.ids("account"), 25)
    if found == wanted and c.ids("workflow") == ["held"]:
        return True, f"after {failed} failed reads, all 200 kept records and the held one are there"
    print(c.cli("status")[1], c.log(stores[0])[-900:], sep="\n")
    return False, (
        f"after {failed} failed reads and a restart with no fault, the 200 kept records read as "
        f"{found and len(found)}; "
        f"the 100th is in the files of {c.nodes_with(b'PAYMENT-kept100')}, the held one in those of "
        f"{c.nodes_with(b'a held record')}; halted: {c.halted()}"
    )


verdict(*case(scratch()))
