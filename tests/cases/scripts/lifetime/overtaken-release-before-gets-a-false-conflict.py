"""A tag holds with every append. A `release` with `before` is dated by the tail, and arrives after another
such append and a trim whose copying has finished. It reaches nothing past its `upto`, and the hold began
before it, so it must give up its records as it does when no trim comes between. `--control` leaves that
trim out.
"""

import os
import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.nodes import nodes_from_up


def case(root):
    c = nodes_from_up(
        root + "/c", "--storage", 3, "--shards", 1, "--engines", 1, "--set", "storage.segment=1MiB"
    )
    engine = c.engine()
    seqs = [c.put("job", f"step{n}", b"step", hold="true") for n in range(3)]
    upto = engine.get("/v1/tail")[1]["seq"]
    c.put("job", "step3", b"step", hold="true")
    for n in range(64):
        tail = c.put("filler", f"f{n}", os.urandom(64 << 10), engine)
    if not CONTROL:
        given(engine.call("POST", "/v1/trim", before=tail, upto=tail)[0] == 200, "the trim failed")
        given(
            until(lambda: all(c.files(name, "held-*") for name in c.named("storage")), 40),
            "nothing was copied",
        )
        time.sleep(2)
    status, answer = c.engine().call("POST", "/v1/release", tag="job", before=seqs[1], upto=upto)
    return (
        status == 200,
        f"the release of what lies before {seqs[1]}, with upto {upto}, got {status} {answer}",
    )


verdict(*case(scratch()))
