"""Records are acknowledged by two replicas while the third is stopped. One of the two restarts, and its reads
fail for a while, with its files whole. Then the other loses its disk. Only one disk was lost, so once the
reads work and all three nodes run, every record must be there. In the control the reads fail for only 4 s.
"""

import os
import shutil
import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.nodes import failing_reads, injected, nodes_from_up

COUNT = 60


def case():
    folder = scratch()
    c = nodes_from_up(folder, "--storage", 3, "--shards", 1, "--engines", 1, "--set", "storage.segment=1MiB")
    c.stop("storage2")
    ids = [f"i{n}" for n in range(COUNT)]
    for request_id in ids:
        c.put("t", request_id, f"<{request_id}>".encode() + os.urandom(100_000))
    c.stop("storage0")
    trace = folder + "/trace"
    c.start("storage0", under=failing_reads(c.files("storage0", "segment-*"), "1+", trace))
    given(until(lambda: injected(trace)), "no read failed")
    time.sleep(4 if CONTROL else 35)
    gave_up = c.log("storage0").count("goes on without that file")

    c.stop("storage1")
    shutil.rmtree(f"{folder}/storage1")
    c.stop("storage0")
    c.start("storage0", "storage1", "storage2")
    healthy = c.healthy(30)
    found = c.ids("t")
    nowhere = [i for i in ids if not c.nodes_with(f"<{i}>".encode())]
    return healthy and found == ids, (
        f"storage0 deleted {gave_up} files; healthy: {healthy}; read {found and len(found)} of {COUNT} "
        f"records; {len(nowhere)} are on no disk"
    )


verdict(*case())
